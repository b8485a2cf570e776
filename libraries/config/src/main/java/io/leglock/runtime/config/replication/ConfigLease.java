package io.leglock.runtime.config.replication;

import io.leglock.protocol.cluster.ConfigRead;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;

/**
 * Computes until when a process may use its tokens and limits.
 *
 * <p>A change is complete {@link #EXPIRY_WAIT} after <em>every</em> shard has committed its
 * revision. A lease runs for {@link #DURATION} from the start of a linearizable read of
 * <em>any</em> shard that returned no later revision. That read preceded the shard's commit, so no
 * lease on an earlier config outlives the completion of a change.
 *
 * <p>Only a shard's leader reads. Every other process takes over what remains of a node's lease,
 * which therefore ends no later. See model/config.pml.
 */
public final class ConfigLease {
  public static final Duration DURATION = Duration.ofSeconds(2);

  /** The rate of the fastest monotonic clock, in percent of that of the slowest. */
  private static final int MAX_CLOCK_RATE_PERCENT = 105;

  /** Outlasts another host's lease. */
  public static final Duration EXPIRY_WAIT =
      DURATION.multipliedBy(MAX_CLOCK_RATE_PERCENT).dividedBy(100);

  /** Each renewal wakes every lane and gateway thread, and a node can lead many shards. */
  private static final long MIN_EXTENSION_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private long expiryNs;
  private OptionalInt grantingNode = OptionalInt.empty();

  ConfigLease() {}

  /** Returns when the lease ends that {@code reply} passes on, or 0 if it passes none on. */
  public static long computeExpiryNs(ConfigPoll.Reply reply) {
    return reply.leaseNs() == 0
        ? 0
        : reply.sentNs() + reply.leaseNs() * 100 / MAX_CLOCK_RATE_PERCENT;
  }

  /** This process's history must contain the revision of {@code read}. */
  public void renewFromRead(ConfigRead read) {
    renewLease(read.startNs() + DURATION.toNanos(), OptionalInt.empty());
  }

  /** This process's history must contain the version of {@code reply}. */
  void renewFromNode(int node, ConfigPoll.Reply reply) {
    renewLease(computeExpiryNs(reply), OptionalInt.of(node));
  }

  /** A venue authenticates nobody, so any node that has the same config renews its lease. */
  void renewForVenue(ConfigPoll.Reply reply) {
    renewLease(reply.sentNs() + DURATION.toNanos(), OptionalInt.empty());
  }

  private void renewLease(long nextExpiryNs, OptionalInt node) {
    if (nextExpiryNs >= expiryNs + MIN_EXTENSION_NS) {
      expiryNs = nextExpiryNs;
      grantingNode = node;
    }
  }

  /** Returns 0 before the first renewal. */
  public long getExpiryNs() {
    return expiryNs;
  }

  public long getRemainingNs(long nowNs) {
    return Math.max(0, expiryNs - nowNs);
  }

  /** Returns the node that passed the lease on. Over time that becomes a shard's leader. */
  OptionalInt findGrantingNode() {
    return grantingNode;
  }
}
