package io.leglock.harness.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.checker.Checker;
import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.Fault;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.Split;
import io.leglock.checker.model.TtlGrants;
import io.leglock.checker.model.VenueEvent;
import io.leglock.checker.partition.Resources;
import io.leglock.checker.result.AuditResult;
import io.leglock.harness.scenario.Objectives;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportTest {
  private static final String TITLE = "</script><img src=x> & /*SCRIPT*/";

  private final List<Request> requests = new ArrayList<>();
  private final List<VenueEvent> events = new ArrayList<>();
  @TempDir Path directory;

  private static long toMicros(int atMs) {
    return 1_800_000_000_000_000L + atMs * 1000L;
  }

  /** Adds a submission of two legs at venue {@code shard}, by account {@code shard}. */
  private Request addSubmit(
      String id, int shard, int scheduledMs, int answeredMs, Request.Result result, String reason) {
    List<OrderLeg> legs =
        List.of(
            new OrderLeg(0, shard, 1, true, 10, 10_025),
            new OrderLeg(1, shard, 2, true, 40, 10_025));
    List<LegFill> fills =
        result == Request.Result.COMMITTED
            ? List.of(new LegFill(0, 10, 10_000), new LegFill(1, 40, 10_000))
            : List.of();
    Request request =
        new Request(
            new GroupKey(shard, id),
            Request.Kind.SUBMIT,
            0,
            -1,
            shard,
            legs,
            toMicros(scheduledMs),
            toMicros(scheduledMs + 1),
            toMicros(answeredMs),
            result,
            reason,
            fills);
    requests.add(request);
    return request;
  }

  private void addCommit(String id, int shard, int scheduledMs, int reservedMs, int answeredMs) {
    Request request = addSubmit(id, shard, scheduledMs, answeredMs, Request.Result.COMMITTED, "");
    Map.of(VenueEvent.Type.RESERVED, reservedMs, VenueEvent.Type.EXECUTED, answeredMs)
        .forEach(
            (type, atMs) ->
                events.add(
                    new VenueEvent(
                        request.key(),
                        type,
                        shard,
                        shard,
                        -1,
                        request.legs(),
                        request.fills(),
                        toMicros(atMs))));
  }

  private Report createReport(Fault... otherFaults) throws IOException {
    addCommit("warm-up", 0, -100, -90, -80);
    addCommit("slow", 0, 50, 60, 130);
    addSubmit("slow", 0, 200, 202, Request.Result.COMMITTED, "");
    addSubmit("aborted", 0, 210, 220, Request.Result.ABORTED, "NO_LIQUIDITY");
    addCommit("reserved before the fault", 1, 480, 490, 501);
    addCommit("unaffected shard", 0, 505, 510, 525);
    addSubmit("refused", 1, 510, 515, Request.Result.REFUSED, "NO_QUORUM");
    addSubmit("unknown", 1, 510, 515, Request.Result.REFUSED, "NO_QUORUM");
    addSubmit("unknown", 1, 520, 900, Request.Result.UNKNOWN, "");
    addCommit("new leader", 1, 700, 710, 730);
    Fault kill =
        new Fault(
            Fault.Kind.KILL,
            List.of("C1"),
            List.of(),
            false,
            toMicros(500),
            toMicros(502),
            Fault.NEVER,
            Fault.NEVER,
            "");
    return auditRun(null, Stream.concat(Stream.of(kill), Stream.of(otherFaults)).toList());
  }

  private Report auditRun(@Nullable Objectives objectives, List<Fault> faults) throws IOException {
    AuditSettings settings =
        new AuditSettings(
            50,
            TtlGrants.NONE,
            0,
            AuditSettings.DEFAULT_MAX_RESTART_MS,
            toMicros(0),
            toMicros(2_000),
            Collections.nCopies(2, List.of("C0", "C1", "C2")),
            List.of(
                Split.ofAccounts("first account", 0, 0),
                Split.ofVenue("uses", 1, true),
                Split.ofVenue("avoids", 1, false)),
            faults,
            true,
            0,
            List.of());
    AuditResult result =
        Checker.audit(
            List.of(
                sink -> requests.forEach(sink::addRequest), sink -> events.forEach(sink::addEvent)),
            settings,
            Resources.createDefault(directory));
    return Report.create(
        TITLE,
        settings,
        result,
        new Measurements(3, 100, Map.of("V01", "east", "shard 1", "east"), Map.of("seed", 7)),
        objectives);
  }

  @Test
  void computesEachFigureOverDistinctGroups() throws IOException {
    JsonNode json = createReport().getJson();

    String expected =
        """
        /passed true
        /offered 7
        /committed 4
        /aborted 1
        /refused 1
        /unknown 1
        /committedPerSecond 2.0
        /abortsByReason {"NO_LIQUIDITY":1}
        /refusalsByCode {"NO_QUORUM":1}
        /maxFailoverMs 230.0
        /throttleRejects 3
        /duplicateReservations 0
        /coordinatorCpuMicrosPerGroup 25.0
        /excusedLocks 0
        /violations {"P1":0,"P2":0,"P3":0,"P4":0,"P5":0}
        /locks/outlivedTtlRatio 0.2
        /locks/executedAfterTtl 1
        /byLegCount/0/commitRatio 0.571429
        /bySize/0/minQuantity 32
        /splits/0/offered 3
        /splits/1/offered 4
        /splits/2/aborted 1
        /timeline/0/atMs -100
        /timeline/1/offered 1
        /timeline/1/lockedLots 20
        /timeline/2/lockedLots 15
        /timeline/2/committed 1
        /timeline/4/atMs 300
        /duringFaults/offered 5
        /withoutFaults/offered 2
        /lossesByHost/0 {"name":"V00","visits":3,"slowRatio":0,"abortRatio":0.33333}
        /lossesByHost/2 {"name":"east","visits":8,"slowRatio":0,"abortRatio":0}
        /seed 7
        """;
    assertThat(expected.lines())
        .allSatisfy(
            line -> {
              String pointer = line.substring(0, line.indexOf(' '));
              assertThat(pointer + " " + json.at(pointer)).isEqualTo(line);
            });
    assertThat(json.at("/commitLatencyMs/p50").asDouble()).isBetween(21.0, 21.03);
    assertThat(json.at("/commitLatencyMs/mean").asDouble()).isBetween(37.75, 37.79);
    assertThat(json.at("/commitLatencyMs/max").asDouble()).isBetween(80.0, 80.08);
    assertThat(json.at("/maxLockMs").asDouble()).isBetween(70.0, 70.07);
    assertThat(json.at("/locks/pastTtlMs/max").asDouble()).isBetween(20.0, 20.02);
  }

  /** V01 is the faster venue, except during its fault, in which most of its groups abort. */
  private Report createSlowDiskReport() throws IOException {
    for (int atMs = 0; atMs < 1_900; atMs += 10) {
      boolean isSlow = atMs >= 1_000 && atMs < 1_200;
      addCommit("V00 at " + atMs, 0, atMs, atMs + 1, atMs + 9);
      if (isSlow && atMs % 100 != 0) {
        addSubmit("V01 at " + atMs, 1, atMs, atMs + 50, Request.Result.ABORTED, "LEASE_EXPIRED");
      } else {
        addCommit("V01 at " + atMs, 1, atMs, atMs + 1, atMs + (isSlow ? 90 : 5));
      }
    }
    return createReport(createFault(Fault.Kind.SLOW_DISK, "V01", 1_000, 1_199));
  }

  @Test
  void comparesTheSplitsOfAVenueDuringItsFaultsAlone() throws IOException {
    JsonNode splits = createSlowDiskReport().getJson().get("splits");

    assertThat(splits.at("/1/withoutFaults/commitLatencyMs/p50").asInt()).isEqualTo(5);
    assertThat(splits.at("/1/duringFaults/commitLatencyMs/p50").asInt()).isEqualTo(90);
    assertThat(splits.at("/1/duringFaults/commitRatio").asDouble()).isEqualTo(0.1);
    assertThat(splits.at("/2/duringFaults/commitLatencyMs/p50").asInt()).isEqualTo(9);
    assertThat(splits.at("/2/duringFaults/offered").asInt()).isEqualTo(20);
  }

  @Test
  void namesTheHostThatTheSlowestAndTheAbortedGroupsMet() throws IOException {
    JsonNode worstHost = createSlowDiskReport().getJson().at("/lossesByHost/0");

    assertThat(worstHost.get("name").asText()).isEqualTo("east");
    assertThat(worstHost.get("slowRatio").asDouble()).isCloseTo(2.0 / 174, within(1e-5));
    assertThat(worstHost.get("abortRatio").asDouble()).isCloseTo(18.0 / 194, within(1e-5));
  }

  @Test
  void namesTheBrokenRulesInTheLastLine() throws IOException {
    addSubmit("not executed", 0, 10, 20, Request.Result.COMMITTED, "");

    assertThat(createReport().formatSummary().lines())
        .last()
        .isEqualTo("FAIL: 9 groups audited against P1 to P5; 1 broke P2 COMMIT_NOT_EXECUTED");
  }

  /**
   * Each shard gets a group every 50 ms. V01 is closed from 200 to 300 ms, and shard 0 aborts its
   * groups from 400 to 700 ms. All nodes are down from 1,000 to 1,200 ms, and shard 1 refuses its
   * groups until {@code resumeAtMs}.
   */
  private Report createOutageReport(int resumeAtMs, Objectives objectives) throws IOException {
    for (int atMs = 0; atMs < 2_000; atMs += 50) {
      for (int shard = 0; shard < 2; shard++) {
        String id = "group at " + atMs;
        boolean isClosed = shard == 1 && atMs >= 200 && atMs < 300;
        if (isClosed || (atMs >= 1_000 && atMs < (shard == 0 ? 1_300 : resumeAtMs))) {
          addSubmit(id, shard, atMs, atMs + 5, Request.Result.REFUSED, "NO_QUORUM");
        } else if (shard == 0 && atMs >= 400 && atMs < 700) {
          addSubmit(id, shard, atMs, atMs + 5, Request.Result.ABORTED, "LEASE_EXPIRED");
        } else {
          addCommit(id, shard, atMs, atMs + 2, atMs + 5);
        }
      }
    }
    List<Fault> faults = new ArrayList<>(List.of(createFault(Fault.Kind.CLOSURE, "V01", 200, 299)));
    Stream.of("C0", "C1", "C2")
        .forEach(node -> faults.add(createFault(Fault.Kind.KILL, node, 1_000, 1_200)));
    return auditRun(objectives, faults);
  }

  @Test
  void measuresAvailabilityOutsideOutagesAndClosures() throws IOException {
    Report report = createOutageReport(1_450, new Objectives(0.89, 350, 260));

    JsonNode availability = report.getJson().get("availability");
    assertThat(availability.get("offered").asInt()).isEqualTo(80 - 2 - 20);
    assertThat(availability.get("committed").asInt()).isEqualTo(58 - 6);
    assertThat(availability.at("/longestPauses/0"))
        .hasToString("{\"shard\":0,\"atMs\":360,\"durationMs\":350}");
    assertThat(availability.get("outages"))
        .hasToString("[{\"atMs\":1000,\"resumeMs\":260,\"resumed\":true}]");
    assertThat(report.getExitCode()).isZero();
  }

  @Test
  void namesEachMissedObjective() throws IOException {
    Report report = createOutageReport(1_450, new Objectives(0.9, 349, 259));

    assertThat(report.getExitCode()).isEqualTo(Report.MISSED_OBJECTIVE_EXIT_CODE);
    assertThat(report.formatVerdict())
        .startsWith("MISSED")
        .endsWith(
            "commitRatio 0.896551 is below 0.9; maxPauseMs 350 is above 349; resumeMs 260 is above 259");
  }

  @Test
  void missesTheObjectivesIfAFaultStartsAfterTheLoad() throws IOException {
    addCommit("only group", 0, 50, 60, 70);

    Report report =
        auditRun(
            new Objectives(0, 10_000, 10_000),
            List.of(createFault(Fault.Kind.KILL, "C0", 2_000, 2_100)));

    assertThat(report.formatVerdict())
        .startsWith("MISSED")
        .endsWith("started after the measured period");
  }

  @Test
  void missesTheObjectivesIfOneShardNeverResumes() throws IOException {
    assertThat(createOutageReport(2_000, new Objectives(0, 10_000, 10_000)).formatVerdict())
        .endsWith("trading did not resume after the outage at 1000 ms");
  }

  private static Fault createFault(Fault.Kind kind, String target, int startMs, int endMs) {
    long startMicros = toMicros(startMs);
    long endMicros = toMicros(endMs);
    return new Fault(
        kind,
        List.of(target),
        List.of(),
        false,
        startMicros,
        startMicros,
        endMicros,
        endMicros,
        "");
  }

  /** C1 is killed at 500 ms, and every shard has committed again at 730 ms. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "commits resume after the outage, 400, 700, true",
    "commits resume during the outage, 400, 900, false",
    "the outage is a small part of the time, 600, 630, false",
    "the outage ends before the kill, 100, 450, false"
  })
  void omitsAFailoverThatAVenueOutageMasks(
      String description, int startMs, int endMs, boolean isMasked) throws IOException {
    JsonNode json = createReport(createFault(Fault.Kind.KILL, "V02", startMs, endMs)).getJson();

    assertThat(json.findValue("maskedByVenues")).as(description).hasSize(isMasked ? 1 : 0);
    assertThat(json.findValue("failoverMs").asInt()).isEqualTo(230);
    assertThat(json.get("maxFailoverMs").asInt()).isEqualTo(isMasked ? 0 : 230);
  }

  @Test
  void rendersChartsFaultsAndViolationsInChromium() throws Exception {
    Optional<Path> chromium =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(entry -> Path.of(entry, "chromium"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(chromium.isPresent(), "chromium is not on PATH");
    addSubmit("<img src=y>", 0, 10, 20, Request.Result.COMMITTED, "");
    addSubmit("fourth series", 0, 10, 20, Request.Result.REFUSED, "OVERLOADED");
    createReport(
            createFault(Fault.Kind.KILL, "V02", 10, 470),
            createFault(Fault.Kind.PAUSE, "C0", 20, 50),
            createFault(Fault.Kind.SLOW_DISK, "V01", 600, 800))
        .write(directory);
    Path domFile = directory.resolve("dom.html");

    Process browser =
        new ProcessBuilder(
                chromium.get().toString(),
                "--headless",
                "--no-sandbox",
                "--disable-background-networking",
                "--host-resolver-rules=MAP * ~NOTFOUND",
                "--user-data-dir=" + Path.of("target", "report-browser").toAbsolutePath(),
                "--dump-dom",
                directory.resolve("report.html").toUri().toString())
            .redirectOutput(domFile.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(browser.waitFor(2, TimeUnit.MINUTES)).isTrue();
    } finally {
      browser.destroy();
    }

    String dom = Files.readString(domFile);
    String page = dom.substring(dom.indexOf("<main>"), dom.indexOf("</main>"));
    assertThat(page)
        .contains(
            "&lt;/script&gt;&lt;img src=x&gt; &amp; /*SCRIPT*/",
            ">FAIL<",
            "P2 COMMIT_NOT_EXECUTED",
            "refused NO_QUORUM",
            "unknown: V02 down (with that outage: 481)",
            "uses, during faults",
            "230 ms")
        .doesNotContain("<img", "NaN", "undefined");
    assertThat(page.split("<title>3. kill C1</title>", -1))
        .as("the fault is marked on its own chart and on 4 plots")
        .hasSize(6);
    assertThat(page).as("only commits are green").containsOnlyOnce("stroke=\"#16a077\"");
  }
}
