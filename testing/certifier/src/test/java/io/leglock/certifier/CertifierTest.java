package io.leglock.certifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.simulation.Mutant;
import io.leglock.simulation.PatchedBuild;
import io.leglock.simulation.SourcePatch;
import io.leglock.venue.VenueServer;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the certifier passes the simulator, and fails it with any one rule removed. */
@Execution(ExecutionMode.CONCURRENT)
class CertifierTest {
  @TempDir Path classDirectory;
  @TempDir Path clusterDirectory;

  @Test
  void passesTheSimulator() throws IOException {
    assertThat(certifySimulator(List.of()))
        .hasSize(24)
        .allMatch(result -> result.failure() == null);
  }

  @ParameterizedTest
  @CsvSource({
    "ttl,                venue releases a lock at its TTL",
    "fenced-confirm,     venue obeys CONFIRM after promising a higher ballot",
    "late-reserve,       venue answers ABORT without a tombstone",
    "duplicates,         venue locks again for a repeated RESERVE",
    "watermark,          venue answers ABORT below its watermark",
    "accepted-value,     ballot ignores accepted values",
    "restart-boundary,   restarted venue obeys CONFIRM",
    "restart-boundary,   restarted venue writes a tombstone for an old group",
    "restart-boundary,   restarted venue votes on an old group",
    "abort-intent,       sole venue releases before another node has its intent",
    "abort-intent,       sole venue obeys CONFIRM after its intent",
    "sole-venue-restart, restarted sole venue declares an intent",
    "witness,            witness keeps an intent in memory only",
    "replay,             venue obeys FORGOTTEN during its replay",
    "replay,             venue obeys a watermark during its replay",
    "replay,             venue accepts the replay page of an earlier process"
  })
  void failsMutantOfTheSimulation(String check, String mutantName) throws IOException {
    assertCheckFails(
        check,
        Mutant.readMutants().stream()
            .filter(mutant -> mutant.name().startsWith(mutantName))
            .findFirst()
            .orElseThrow()
            .patches());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "commit | participant.lock.VenueShardState | link.getEpoch() | 0",
        "liquidity | participant.lock.LockTable | nowNs); } liquidity.release(lock.hold, nowNs); | nowNs); }",
        "lease | participant.link.LeaderClock | reserve.getClockId() != clockId | (clockId = reserve.getClockId()) < 0",
        "reordering | participant.voting.ReserveHandler | verdict == Verdict.ABORT | false",
        "stale-term | sdk.session.SessionLayer | message.term() < termsByShard[shard] | false",
        "throttle | sdk.session.SessionLayer | message.session() < 0 | unpublishedMessageCount > 0",
        "no-coordinator | participant.lock.Proposal | value = Verdict.ABORT | value = Verdict.COMMIT",
        "restart | participant.lock.LockTable | lock.acceptor = stored.acceptor; | ;",
        "empty-disk | participant.Participant | (random.nextLong() ^ hostMicros.getAsLong()) | 7"
      })
  void failsPatchedVenue(String check, String className, String original, String replacement)
      throws IOException {
    assertCheckFails(check, List.of(new SourcePatch(className, original, replacement)));
  }

  @ParameterizedTest
  @CsvSource({
    "RELEASES_AFTER_200_MS,    liquidity, the book",
    "RELEASES_AFTER_1_S,       liquidity, the book",
    "RESTORES_NOTHING,         restore,   lots are locked",
    "EXECUTES_NOTHING,         execute,   LIQUIDITY_LOCKED",
    "IGNORES_SELL_LIMIT,       limits,    side=SELL",
    "PRICES_SHORT_SALE_AS_BUY, prices,    to fill at a bid",
    "RENUMBERS_LEGS,           commit,    an exit of the venue",
    "REFUSES_FIRST_LEG,        limits,    NO_LIQUIDITY on leg 1",
    "IGNORES_INSTRUMENTS,      prices,    VENUE_REFUSED"
  })
  void failsDefectiveBooks(DefectiveVenue.Defect defect, String check, String expectedMessage)
      throws IOException {
    assertThat(certifyVenue(List.of(check), DefectiveVenue.class.getName(), defect.name()))
        .singleElement()
        .satisfies(result -> assertThat(result.failure()).contains(expectedMessage));
  }

  private void assertCheckFails(String check, List<SourcePatch> patches) throws IOException {
    PatchedBuild.compilePatches(patches, classDirectory);

    List<Certifier.Result> results = certifySimulator(List.of(check));

    assertThat(results).hasSize(1);
    assertThat(results.get(0).failure()).isNotNull().doesNotContain("none within");
  }

  private List<Certifier.Result> certifySimulator(List<String> checkNames) throws IOException {
    return certifyVenue(checkNames, VenueServer.class.getName());
  }

  private List<Certifier.Result> certifyVenue(List<String> checkNames, String... javaArguments)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                classDirectory + File.pathSeparator + System.getProperty("java.class.path")));
    command.addAll(List.of(javaArguments));
    List<Certifier.Result> results = new ArrayList<>();
    boolean hasPassed =
        new Certifier(checkNames, Duration.ofMinutes(2))
            .certifyVenue(clusterDirectory, command, results::add);
    assertThat(hasPassed).isEqualTo(results.stream().allMatch(result -> result.failure() == null));
    return results;
  }
}
