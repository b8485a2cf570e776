package io.leglock.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.client.FeedPage;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Detects the resend of a group that release 0.1.0 received. That release ignored the trade date of
 * a CSV or a FIX message, so its outcome has the undated ID, which can belong to another shard.
 * Each shard is asked once whether it has any such outcome. It is thread-safe.
 */
final class FirstReleaseOutcomes {
  interface FirstPageReader {
    CompletableFuture<FeedPage> readPage(int shard, long sinceMs);
  }

  private final Map<Integer, CompletableFuture<Boolean>> probesByShard = new ConcurrentHashMap<>();
  private final Set<Integer> failedShards = ConcurrentHashMap.newKeySet();
  private final FirstPageReader firstPageReader;
  private final Function<GroupId, CompletableFuture<GroupResult>> statusReader;

  FirstReleaseOutcomes(
      FirstPageReader firstPageReader,
      Function<GroupId, CompletableFuture<GroupResult>> statusReader) {
    this.firstPageReader = firstPageReader;
    this.statusReader = statusReader;
  }

  /** See {@link LeglockClient#findFirstReleaseConflict}. */
  CompletableFuture<Optional<String>> findConflict(
      Group group, int shardCount, Duration probeTimeout) {
    int shard = group.id().withTradeDate(null).computeShard(shardCount);
    CompletableFuture<Boolean> probe =
        probesByShard.computeIfAbsent(
            shard,
            unused ->
                firstPageReader
                    .readPage(shard, 0)
                    .thenCompose(page -> mayHaveOutcomes(shard, page)));
    boolean isProbed = probe.isDone();
    if (probe.isCompletedExceptionally()) {
      failedShards.add(shard);
      probesByShard.remove(shard, probe);
    } else if (isProbed && probe.join()) {
      return lookUpGroup(group, /* needsAnswer= */ true);
    } else if (!isProbed && !failedShards.contains(shard)) {
      // Most clusters never ran 0.1.0, so a shard that has not answered must not stop the others.
      return lookUpGroup(group, /* needsAnswer= */ false)
          .completeOnTimeout(Optional.empty(), probeTimeout.toNanos(), TimeUnit.NANOSECONDS);
    }
    return completedFuture(Optional.empty());
  }

  /** The outcomes of 0.1.0 have no provenance, and precede all others. */
  private CompletableFuture<Boolean> mayHaveOutcomes(int shard, FeedPage firstPage) {
    if (!firstPage.groups().isEmpty()) {
      return completedFuture(firstPage.groups().get(0).outcome().provenance() == null);
    }
    // The token may see none of this page. A read from any time skips the outcomes of 0.1.0.
    return firstPage.atEnd()
        ? completedFuture(false)
        : firstPageReader
            .readPage(shard, 1)
            .thenApply(page -> page.nextPosition() != firstPage.nextPosition());
  }

  private CompletableFuture<Optional<String>> lookUpGroup(Group group, boolean needsAnswer) {
    return statusReader
        .apply(group.id().withTradeDate(null))
        .thenCompose(
            undated -> {
              Optional<String> conflict = describeConflict(group, undated, needsAnswer);
              // A dated ID that has begun starts nothing, and must get its own outcome.
              return conflict.isEmpty()
                  ? completedFuture(conflict)
                  : statusReader
                      .apply(group.id())
                      .thenApply(dated -> conflict.filter(unused -> dated.errorCode() != null));
            });
  }

  private static Optional<String> describeConflict(
      Group group, GroupResult undated, boolean needsAnswer) {
    Group stored = undated.group();
    Outcome outcome = undated.outcome();
    if (stored != null
        && outcome != null
        && outcome.provenance() == null
        && stored.legs().equals(group.legs())) {
      return Optional.of(
          "release 0.1.0 has an outcome (%s) for this ID and these legs, without the trade date: omit the date to get it, or use a new ID to trade again"
              .formatted(undated.status()));
    }
    return needsAnswer && undated.status() == GroupStatus.UNKNOWN
        ? Optional.of(
            "release 0.1.0 may have traded this ID without its trade date, and the lookup failed: "
                + undated.detail())
        : Optional.empty();
  }
}
