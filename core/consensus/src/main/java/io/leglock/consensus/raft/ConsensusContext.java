package io.leglock.consensus.raft;

import io.leglock.consensus.ConsensusSettings;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.metrics.Metrics;
import java.util.Random;

/** What the replicas of one lane share. */
record ConsensusContext(
    Address self,
    Network network,
    Random random,
    Metrics metrics,
    ConsensusSettings settings,
    LaneClock clock,
    LaneDelay delay) {
  int getNode() {
    return self.index();
  }
}
