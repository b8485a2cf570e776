package io.leglock.gateway.monitor;

import io.leglock.protocol.cluster.OverdueLock;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.monitor.LockHistory;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An overdue lock as an operator sees it.
 *
 * @param overdueAt ISO 8601, by the venue's clock, like {@code finishedAt}
 * @param nextStep null unless the lock is still open
 */
public record LockReport(
    String venue,
    String account,
    String groupId,
    @Nullable String tradeDate,
    int shard,
    OverdueLock.State state,
    String overdueAt,
    @Nullable String finishedAt,
    @Nullable String nextStep) {

  static LockReport describeEntry(
      int venue,
      LockHistory.Entry entry,
      Set<String> reachableNames,
      Set<Integer> servingShards,
      Markets markets) {
    OverdueLock lock = entry.lock();
    return new LockReport(
        markets.formatVenue(venue),
        markets.formatAccount(Math.max(0, lock.account())),
        sanitizeText(lock.groupId()),
        lock.tradeDate() == null ? null : sanitizeText(lock.tradeDate()),
        lock.shard(),
        lock.state(),
        formatTime(entry.overdueAtMs()),
        entry.finishedAtMs() == 0 ? null : formatTime(entry.finishedAtMs()),
        lock.state() == OverdueLock.State.IN_DOUBT
            ? describeNextStep(
                venue, lock, reachableNames, servingShards.contains(lock.shard()), markets)
            : null);
  }

  LockReport withUnreachableVenue() {
    String step =
        "Start or reconnect %s. This is the last state that it reported.".formatted(venue);
    return nextStep == null
        ? this
        : new LockReport(
            venue, account, groupId, tradeDate, shard, state, overdueAt, finishedAt, step);
  }

  private static String describeNextStep(
      int venue,
      OverdueLock lock,
      Set<String> reachableNames,
      boolean isShardServing,
      Markets markets) {
    String name = Alert.formatProcess(NameFormat.VENUE.format(venue), markets);
    List<String> peers =
        lock.venues().stream()
            .filter(peer -> peer != venue && peer >= 0)
            .map(NameFormat.VENUE::format)
            .toList();
    List<String> unreachablePeers =
        peers.stream().filter(peer -> !reachableNames.contains(peer)).toList();
    String shardStep =
        isShardServing
            ? "Restore the network between %s and shard %d".formatted(name, lock.shard())
            : "Return shard %d to service".formatted(lock.shard());
    if (lock.precedesRestart() && !unreachablePeers.isEmpty()) {
      return "%s, and start %s.".formatted(shardStep, formatPeers(unreachablePeers, markets));
    }
    // A venue that restarts counts toward a quorum only together with the shard.
    boolean canPeersDecide =
        !lock.precedesRestart() && !peers.isEmpty() && unreachablePeers.isEmpty();
    return canPeersDecide
        ? "%s, or reconnect %s to %s.".formatted(shardStep, name, formatPeers(peers, markets))
        : shardStep + ".";
  }

  private static String formatPeers(List<String> peers, Markets markets) {
    return Alert.formatNames(
        peers.stream().map(peer -> Alert.formatProcess(peer, markets)).toList());
  }

  /** A venue's text must not control the operator's terminal. */
  private static String sanitizeText(String text) {
    return "%.64s".formatted(text).replaceAll("\\P{Print}", "?");
  }

  private static String formatTime(long timeMs) {
    return Instant.ofEpochSecond(timeMs / 1_000).toString();
  }
}
