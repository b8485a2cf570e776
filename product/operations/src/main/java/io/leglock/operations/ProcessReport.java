package io.leglock.operations;

import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.runtime.config.ClusterVersions;
import io.leglock.runtime.monitor.NodeStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one process said about itself.
 *
 * @param waitReason why it is not ready or could not be asked, or null if it is ready
 * @param status null if it could not be asked
 * @param isUnreadable whether it runs, but its certificate or the caller's token was rejected
 */
public record ProcessReport(
    @Nullable String waitReason, @Nullable NodeStatus status, boolean isUnreadable) {
  public ProcessReport(@Nullable String waitReason, @Nullable NodeStatus status) {
    this(waitReason, status, /* isUnreadable= */ false);
  }

  public boolean reachable() {
    return status != null;
  }

  public long configRevision() {
    return status == null ? 0 : status.streamValues("config_revision").sum();
  }

  boolean isConfigRolledBack() {
    return status != null && status.streamValues("config_rolled_back").sum() > 0;
  }

  /** Returns the cluster versions that the process supports, or null if it reported none. */
  public @Nullable ClusterVersions findClusterVersions() {
    if (status == null || status.streamValues("max_cluster_version").findAny().isEmpty()) {
      return null;
    }
    return new ClusterVersions(
        (int) status.streamValues("min_cluster_version").sum(),
        (int) status.streamValues("max_cluster_version").sum());
  }

  boolean isConfigLogMoving() {
    return status != null && status.streamValues("config_log_moving").sum() > 0;
  }

  public List<ShardStatus> shards() {
    return status == null ? List.of() : status.shards();
  }
}
