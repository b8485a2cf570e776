package io.leglock.coordinator;

import io.leglock.consensus.Replica;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.cluster.ConfigRead;
import io.leglock.protocol.cluster.ShardStatus;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Reads the config revision of a shard that this replica leads. Every config lease derives from
 * such a read, so a stopped shard is read too.
 */
final class ConfigReader {
  private static final long READ_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final int shard;
  private final LaneContext lane;
  private final ShardState state;
  private final AtomicLong revisionGauge;
  private long nextReadNs;

  ConfigReader(int shard, LaneContext lane, ShardState state) {
    this.shard = shard;
    this.lane = lane;
    this.state = state;
    revisionGauge =
        lane.getMetrics().getGauge("shard_config_revision", "shard", Integer.toString(shard));
  }

  void publishRevision() {
    revisionGauge.set(state.getLoggedConfig().revision());
  }

  void startReadIfDue(Replica leader) {
    if (lane.nowNs >= nextReadNs) {
      startRead(leader);
    }
  }

  void startRead(Replica leader) {
    Consumer<ConfigRead> listener = lane.configReadListener;
    if (listener == null) {
      return;
    }
    long startNs = lane.nowNs;
    nextReadNs = startNs + READ_INTERVAL_NS;
    Runnable read =
        () -> {
          ShardStatus status = leader.getStatus();
          listener.accept(
              new ConfigRead(
                  shard,
                  startNs,
                  state.getLoggedConfig(),
                  status.votingNodes(),
                  status.latestMembers()));
        };
    leader.readLinearizably(read);
  }
}
