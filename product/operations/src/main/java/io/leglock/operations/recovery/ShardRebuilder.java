package io.leglock.operations.recovery;

import io.leglock.operations.ClusterException;
import io.leglock.participant.ledger.LedgerRetention;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.ShardControls;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Gives a stopped shard the outcomes that only the ledgers have, and then lifts its stop.
 *
 * @param isVenueRunning whether a venue ran when its ledger was read
 * @param reporter gets each group of the ledgers that the shard lacked, with what is not known of
 *     it
 */
public record ShardRebuilder(
    Reconciler reconciler,
    Markets markets,
    IntPredicate isVenueRunning,
    BiConsumer<GroupId, String> reporter) {
  /** Drops the dates that any ledger has dropped, whose IDs could otherwise trade again. */
  public static void dropTradeDates(ShardClient shard, List<Path> ledgers) {
    List<TradeDateStatus> dates =
        ledgers.stream()
            .flatMap(ledger -> LedgerRetention.readDroppedEpochDays(ledger).stream())
            .distinct()
            .map(epochDay -> new TradeDateStatus(epochDay, TradeDateStatus.State.DROPPED, 0, 0))
            .toList();
    shard.applyChange(RecoveryChange.ofControls(new ShardControls(List.of(), dates)));
  }

  public void rebuildShard(ShardClient shard) {
    List<GroupEvidence> differences = reconciler.listDifferences(shard, markets);
    differences.forEach(this::requireFinalEvidence);
    Set<GroupId> absentIds =
        differences.stream()
            .map(GroupEvidence::getId)
            .collect(Collectors.toCollection(HashSet::new));
    shard.readOutcomes(groups -> groups.forEach(group -> absentIds.remove(group.group().id())));
    List<FinalGroup> lostGroups = new ArrayList<>();
    List<FinalGroup> unsettledGroups = new ArrayList<>();
    for (GroupEvidence evidence : differences) {
      FinalGroup group = evidence.stored;
      if (group == null) {
        group = evidence.rebuildGroup(markets);
        lostGroups.add(group);
        reporter.accept(
            evidence.getId(), describeGroup(evidence, group, !absentIds.remove(evidence.getId())));
      }
      if (group.outcome().isCommitted() && !evidence.listLockedVenues().isEmpty()) {
        unsettledGroups.add(group);
      }
    }
    shard.writeOutcomes(lostGroups);
    for (FinalGroup group : unsettledGroups) {
      shard.applyChange(
          new RecoveryChange(ShardControls.NONE, List.of(), List.of(group), List.of()));
    }
    shard.applyChange(
        new RecoveryChange(
            ShardControls.NONE, List.of(), List.of(), reconciler.listLedgerEnds(shard)));
  }

  /**
   * Running venues can still choose COMMIT among themselves. After a restart they need the shard.
   */
  private void requireFinalEvidence(GroupEvidence evidence) {
    List<String> runningVenues =
        evidence.listLockedVenues().stream()
            .filter(isVenueRunning::test)
            .map(NameFormat.VENUE::format)
            .toList();
    if (evidence.isUndecided() && !runningVenues.isEmpty()) {
      throw new ClusterException(
          "no venue has ended group \"%s\": stop %s, and repeat the command with their final ledgers"
              .formatted(evidence.getId().text(), String.join(",", runningVenues)));
    }
  }

  private static String describeGroup(
      GroupEvidence evidence, FinalGroup group, boolean isIdReused) {
    String status = group.outcome().isCommitted() ? "COMMITTED" : "ABORTED";
    if (isIdReused) {
      return "ran twice: this attempt was " + status + ", and the shard keeps the other";
    }
    return "rebuilt as "
        + status
        + "; unknown: submitter, maxNetCost"
        + (group.outcome().isCommitted() ? "" : ", reason")
        + (evidence.hasEveryLeg() ? "" : ", some legs");
  }
}
