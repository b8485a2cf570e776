package io.leglock.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.Fault;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.Rule;
import io.leglock.checker.model.Split;
import io.leglock.checker.model.TtlGrants;
import io.leglock.checker.model.VenueEvent;
import io.leglock.checker.partition.AuditInput;
import io.leglock.checker.partition.Resources;
import io.leglock.checker.result.AuditResult;
import io.leglock.checker.result.Count;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.HdrHistogram.Histogram;

/** A seeded run of one group per millisecond, in which every 100th group lacks one execution. */
public final class GeneratedRun {
  public static final int GROUP_COUNT = 5_000;
  public static final AuditSettings SETTINGS =
      new AuditSettings(
          50,
          TtlGrants.NONE,
          0,
          AuditSettings.DEFAULT_MAX_RESTART_MS,
          RunBuilder.toMicros(1_000),
          RunBuilder.toMicros(4_000),
          List.of(List.of("C0", "C1", "C2")),
          List.of(Split.ofAccounts("first accounts", 0, 4)),
          new RunBuilder().addFault(Fault.Kind.KILL, "C0", 2_000, 3_000).faults,
          true,
          0,
          List.of());

  public final List<Request> requests = new ArrayList<>();
  public final List<VenueEvent> events = new ArrayList<>();

  public GeneratedRun() {
    Random random = new Random(1);
    for (int index = 0; index < GROUP_COUNT; index++) {
      String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
      GroupKey key =
          new GroupKey(
              index % 10,
              List.of(uuid, uuid.toUpperCase(Locale.ROOT), "\"id\" " + index).get(index % 3));
      long sentMicros = RunBuilder.toMicros(index);
      long endMicros = sentMicros + 10_000 + random.nextInt(60_000);
      requests.add(
          new Request(
              key,
              Request.Kind.SUBMIT,
              3,
              index % 4 - 1,
              0,
              RunBuilder.LEGS,
              sentMicros,
              sentMicros + 7,
              endMicros,
              Request.Result.COMMITTED,
              "",
              RunBuilder.FILLS));
      for (OrderLeg leg : RunBuilder.LEGS) {
        List<OrderLeg> legs = List.of(leg.withoutLimit());
        List<LegFill> fills = List.of(RunBuilder.FILLS.get(leg.index()));
        VenueEvent.Type end =
            index % 100 == 0 && leg.buy() ? VenueEvent.Type.EXPIRED : VenueEvent.Type.EXECUTED;
        events.add(
            new VenueEvent(
                key,
                VenueEvent.Type.RESERVED,
                leg.venue(),
                0,
                index,
                legs,
                fills,
                sentMicros + 4_000));
        events.add(new VenueEvent(key, end, leg.venue(), 0, index, legs, fills, endMicros));
      }
    }
  }

  public AuditInput getHistory() {
    return partitioner -> requests.forEach(partitioner::addRequest);
  }

  public AuditInput getLedger() {
    return partitioner -> events.forEach(partitioner::addEvent);
  }

  /** Asserts that {@code actual} has the figures of a single pass in memory. */
  public void assertResult(AuditResult actual) throws IOException {
    assertThat(actual.violations().countsByPromise())
        .isEqualTo(Map.of(Rule.Promise.P1, GROUP_COUNT / 100L));
    assertThat(actual.getCount(Count.GROUPS)).isEqualTo(GROUP_COUNT);
    assertThat(actual.splits().get(0).sumTallies().getCommittedCount()).isEqualTo(1_500);
    assertThat(actual.violations().examples()).hasSize(10);
    assertThat(actual)
        .usingRecursiveComparison()
        .ignoringFields("violations.examples")
        .withEqualsForType(Histogram::equals, Histogram.class)
        .isEqualTo(
            Checker.audit(
                List.of(getHistory(), getLedger()),
                SETTINGS,
                Resources.createDefault(Path.of("target"))));
  }
}
