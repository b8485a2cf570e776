package io.leglock.operations.recovery;

import static io.leglock.operations.recovery.RecoveryFixture.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.RecoveryFragment;
import io.leglock.protocol.message.client.ShardControls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeRecoveryTest {
  private static final int LOST_GROUP_COUNT = 100_000;

  @TempDir private Path root;

  @Test
  void restoresAGroupThatExceedsTheFrameOfARequest() {
    RecoveryFixture cluster = new RecoveryFixture(root);
    Group small = createGroup("large", 0, 1);
    Group group =
        new Group(
            small.id(), List.of(new Leg(0, 1, Side.BUY, 20_000, 10_025), small.legs().get(1)));
    List<Fill> fills = Collections.nCopies(20_000, new Fill(0, 1, 10_000));
    cluster
        .getLedger(0)
        .appendTerms(
            EntryType.RESERVED,
            0,
            0,
            new LockTerms(group.toVenueOrder(0), fills, group.listVenues()));
    cluster.appendLock(1, 0, group, EntryType.EXECUTED);

    cluster.recoverShards(null);

    assertThat(cluster.listOutcomes().get(0).outcome().fills()).hasSize(fills.size() + 1);
  }

  @Test
  void restoresControlsThatExceedTheFrameOfARequest() {
    RecoveryFixture cluster = new RecoveryFixture(root);
    List<Halt> halts =
        IntStream.range(0, 15_000).mapToObj(account -> new Halt(account, 1)).toList();

    cluster.applyChange(0, RecoveryChange.ofControls(new ShardControls(halts, List.of())));

    assertThat(cluster.shards.get(0).readState().controls().halts()).hasSize(halts.size() + 1);
  }

  /** Another change for the same shard makes its leader lose the earlier fragments. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 100"})
  void appliesAChangeWhoseFragmentsAlternateWithThoseOfAnother(int otherShard, int otherCount) {
    RecoveryFixture cluster = new RecoveryFixture(root);
    cluster.shards.forEach(ShardClient::stopShard);
    AtomicInteger remainingCount = new AtomicInteger(otherCount);
    ShardClient shard =
        new ShardClient(
            (index, requestFactory) -> {
              RecoveryFragment fragment = requestFactory.apply(2).fragment();
              if (fragment.offset() > 0 && remainingCount.getAndDecrement() > 0) {
                cluster.shards.get(otherShard).applyChange(createHalts(5_000, 10_000));
              }
              return cluster.shards.get(0).client().sendRecoveryRequest(index, requestFactory);
            },
            0);

    shard.applyChange(createHalts(0, 5_000));

    assertThat(cluster.shards.get(0).readState().controls().halts())
        .hasSize(otherShard == 0 ? 10_000 : 5_000);
  }

  @Test
  void readsABatchBackOnlyIfOneOfItsGroupsAddsNoOutcome() {
    RecoveryFixture cluster = new RecoveryFixture(root);
    AtomicInteger readIdCount = new AtomicInteger();
    ShardClient shard =
        new ShardClient(
            (index, requestFactory) -> {
              readIdCount.addAndGet(requestFactory.apply(2).ids().size());
              return cluster.shards.get(0).client().sendRecoveryRequest(index, requestFactory);
            },
            0);
    shard.stopShard();
    Outcome abort = Outcome.ofAbort(AbortReason.of(AbortCode.REASON_LOST));
    List<FinalGroup> groups =
        IntStream.range(0, 1_000)
            .mapToObj(
                sequence -> new FinalGroup(sequence, createGroup("g" + sequence, 0, 0), abort))
            .toList();

    assertThat(shard.writeOutcomes(groups.subList(0, 999))).isEmpty();
    assertThat(readIdCount).hasValue(1);

    Group first = groups.get(0).group();
    FinalGroup repeated =
        new FinalGroup(1_000, first, Outcome.ofCommit(RecoveryFixture.listFills(first, 0)));
    assertThat(shard.writeOutcomes(List.of(groups.get(999), repeated))).containsExactly(repeated);
    assertThat(cluster.listOutcomes()).hasSize(groups.size());
  }

  private static RecoveryChange createHalts(int firstAccount, int endAccount) {
    List<Halt> halts =
        IntStream.range(firstAccount, endAccount)
            .mapToObj(account -> new Halt(account, 1))
            .toList();
    return RecoveryChange.ofControls(new ShardControls(halts, List.of()));
  }

  @Test
  void rebuildsMoreGroupsThanItsHeapHolds() throws IOException, InterruptedException {
    Path output = root.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx100m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                LargeRecoveryTest.class.getName(),
                root.toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      int exitCode = process.waitFor();
      assertThat(exitCode).as(Files.readString(output)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  /** Runs in a JVM with a small heap, which also holds the shard and the ledgers. */
  public static void main(String[] arguments) {
    RecoveryFixture cluster = new RecoveryFixture(Path.of(arguments[0]));
    for (int sequence = 0; sequence < LOST_GROUP_COUNT; sequence++) {
      Group group = createGroup("g" + sequence, 0, 1);
      cluster.appendLock(0, sequence, group, EntryType.EXECUTED);
      cluster.appendLock(1, sequence, group, EntryType.EXECUTED);
    }
    cluster.recoverShards(null);
    assertThat(cluster.shards.get(0).readState().nextPosition()).isEqualTo(LOST_GROUP_COUNT);
    assertThat(cluster.listDifferences()).isEmpty();
  }
}
