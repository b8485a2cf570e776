package io.leglock.runtime.config.replication;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.SearchPacer;
import io.leglock.runtime.config.ClusterConfig;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Polls coordinator nodes for their versions, and renews the {@link ConfigLease} from the replies.
 */
public final class ConfigFollower {
  public static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long VENUE_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long VENUE_RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * All processes search at once, and all poll the nodes of the config log. At a fixed interval,
   * hundreds would overload those nodes, and so never get a lease; see journal/one-core-restart.md.
   */
  private static final long RETRY_INTERVAL_NS_PER_PROCESS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A process that polls a running leader always has more. With less it searches for one. */
  private static final long MIN_REMAINING_NS = TimeUnit.MILLISECONDS.toNanos(1_250);

  final ConfigLease lease = new ConfigLease();

  private final ConfigContext context;
  private final ConfigStore store;
  private final boolean isVenue;
  private final SearchPacer searchPacer = new SearchPacer();
  private long lastRoundNs;

  ConfigFollower(ConfigContext context) {
    this.context = context;
    store = context.store();
    isVenue = context.self().role() == Address.Role.VENUE;
  }

  /**
   * Passes the lease to the store, starts a round of polls if one is due, and returns the time of
   * the next.
   */
  long poll(long nowNs) {
    store.extendLease(lease.getExpiryNs());
    if (nowNs >= getNextRoundNs()) {
      selectTargets(nowNs).forEach(node -> context.pollNode(node, nowNs));
      lastRoundNs = nowNs;
    }
    return getNextRoundNs();
  }

  void onReply(int node, ConfigPoll.Reply reply) {
    ConfigRecord own = store.getRecord();
    if (reply.version().equals(own.toVersion()) && reply.areMovesFinished()) {
      store.finishMoves();
    }
    if (isVenue) {
      if (reply.version().equals(own.toVersion())) {
        lease.renewForVenue(reply);
      }
    } else if (own.containsVersion(reply.version())
        // A node keeps the reported version of a reply, which then withholds its lease. A gateway
        // does not.
        && (context.isNode() || own.containsVersion(reply.reported().version()))) {
      lease.renewFromNode(node, reply);
    }
  }

  private long getNextRoundNs() {
    long regularNs = lastRoundNs + (isVenue ? VENUE_POLL_INTERVAL_NS : POLL_INTERVAL_NS);
    long retryNs = lastRoundNs + getRetryIntervalNs();
    return store.isReportedRemoved()
        ? regularNs
        : Math.min(regularNs, Math.max(retryNs, getSearchStartNs()));
  }

  private long getRetryIntervalNs() {
    ClusterConfig config = store.getConfig();
    return Math.max(
        isVenue ? VENUE_RETRY_INTERVAL_NS : RETRY_INTERVAL_NS,
        RETRY_INTERVAL_NS_PER_PROCESS * (isVenue ? config.venues() : config.coordinators()).size());
  }

  private long getSearchStartNs() {
    return store.getLeaseExpiryNs() < lease.getExpiryNs()
        ? 0
        : lease.getExpiryNs() - MIN_REMAINING_NS;
  }

  /** The number of targets does not grow with the size of the cluster. */
  private Set<Integer> selectTargets(long nowNs) {
    List<Integer> logNodes = context.listShardNodes(ConfigRecord.LOG_SHARD);
    Set<Integer> targets = new TreeSet<>(Set.of(context.selectRandom(logNodes)));
    lease.findGrantingNode().ifPresent(targets::add);
    if (nowNs >= getSearchStartNs()) {
      // The known placement may name only nodes that are gone.
      Set<Integer> candidates = new TreeSet<>(Set.of(context.selectRandomNode()));
      if (!isVenue) {
        candidates.addAll(context.selectRandom(store.getTopology().shards()).nodes());
      }
      candidates.stream().filter(node -> searchPacer.tryAddNode(node, nowNs)).forEach(targets::add);
      if (context.isNode()) {
        targets.addAll(context.listPeers(context.self().index()));
        targets.addAll(logNodes);
      }
    }
    return targets;
  }
}
