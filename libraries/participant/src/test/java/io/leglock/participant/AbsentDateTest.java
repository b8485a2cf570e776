package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.storage.log.MemoryLog;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A marker hides a date's events, so only a date that the ledger cannot have counts as absent. */
class AbsentDateTest extends GroupScript {
  @Test
  void onlyANewLedgerLacksTheDatesThatEveryShardHasDropped() {
    ShardPlacement placement = ScriptedVenue.TOPOLOGY.shards().get(0);
    venue.topology =
        new Topology(
            1, venue.topology.catalog(), 1, List.of(), List.of(), List.of(placement, placement));
    venue.restart(new MemoryLog());
    sendFirstPage(0, List.of(20_826, 20_827));
    assertThat(venue.participant.findAbsentEpochDays()).isNull();
    sendFirstPage(1, List.of(20_826));
    assertThat(venue.participant.findAbsentEpochDays()).containsExactly(20_826);

    venue.restart(venue.log.crash());
    sendFirstPage(0, List.of(20_826, 20_827));
    sendFirstPage(1, List.of(20_826, 20_827));
    assertThat(venue.participant.findAbsentEpochDays()).isEmpty();
  }

  private void sendFirstPage(int shard, List<Integer> droppedEpochDays) {
    long incarnation = venue.lastReplayRequest.incarnation();
    venue.deliver(
        LEADER,
        new ReplayPage(
            shard, incarnation, ReplayRequest.FIRST_PAGE, 0, 0, 0, 0, List.of(), droppedEpochDays));
  }
}
