package io.leglock.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leglock.protocol.group.FinalGroup;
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
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Detects the resend of a group that release 0.1.0 received. That release ignored the trade date of
 * a CSV or a FIX message, so its outcome has the undated ID, which can belong to another shard.
 * Each shard is asked once whether it has any such outcome. It is thread-safe.
 */
final class FirstReleaseOutcomes {
  interface FirstPageReader {
    CompletableFuture<FeedPage> readPage(int shard, long sinceMs);
  }

  /** Bounds the first pages that one group reads. */
  private static final int MAX_PROBED_SHARD_COUNT = 8;

  private final Map<Integer, CompletableFuture<Boolean>> probesByShard = new ConcurrentHashMap<>();
  private final Set<Integer> failedShards = ConcurrentHashMap.newKeySet();
  private final FirstPageReader firstPageReader;
  private final Function<GroupId, CompletableFuture<GroupResult>> statusReader;
  private final BiFunction<GroupId, Duration, CompletableFuture<GroupResult>> outcomeReader;

  /** Once any shard has shown an outcome of 0.1.0, no dated group starts without its lookup. */
  private volatile boolean hasRunFirstRelease;

  /**
   * @param outcomeReader returns a stored outcome within a timeout, and waits for no proof of
   *     absence
   */
  FirstReleaseOutcomes(
      FirstPageReader firstPageReader,
      Function<GroupId, CompletableFuture<GroupResult>> statusReader,
      BiFunction<GroupId, Duration, CompletableFuture<GroupResult>> outcomeReader) {
    this.firstPageReader = firstPageReader;
    this.statusReader = statusReader;
    this.outcomeReader = outcomeReader;
  }

  /** See {@link LeglockClient#findFirstReleaseConflict}. */
  CompletableFuture<Optional<String>> findConflict(
      Group group, int shardCount, Duration probeTimeout) {
    GroupId undatedId = group.id().withTradeDate(null);
    int shard = undatedId.computeShard(shardCount);
    CompletableFuture<Boolean> probe = getOrStartProbe(shard);
    boolean isProbed = probe.isDone() && !probe.isCompletedExceptionally();
    if (hasRunFirstRelease) {
      return lookUpGroup(group, statusReader.apply(undatedId), /* needsAnswer= */ true);
    }
    if (isProbed && !probe.join()) {
      return completedFuture(Optional.empty());
    }

    // Most clusters never ran 0.1.0, so a shard that has not answered must not stop the others.
    CompletableFuture<Optional<String>> conflict =
        (!isProbed && failedShards.contains(shard))
            ? completedFuture(Optional.empty())
            : lookUpGroup(
                group, outcomeReader.apply(undatedId, probeTimeout), /* needsAnswer= */ false);
    if (isProbed) {
      return conflict;
    }
    return CompletableFuture.anyOf(
            probe.exceptionallyCompose(failure -> new CompletableFuture<>()),
            probeOtherShards(shard, shardCount))
        .completeOnTimeout(false, probeTimeout.toNanos(), TimeUnit.NANOSECONDS)
        .thenCompose(unused -> conflict)
        .thenCompose(
            found ->
                (found.isEmpty() && hasRunFirstRelease)
                    ? lookUpGroup(group, statusReader.apply(undatedId), /* needsAnswer= */ true)
                    : completedFuture(found));
  }

  /** Completes with whether {@code shard} may have an outcome of a group that 0.1.0 began. */
  private CompletableFuture<Boolean> getOrStartProbe(int shard) {
    CompletableFuture<Boolean> probe =
        probesByShard.computeIfAbsent(
            shard,
            unused ->
                firstPageReader
                    .readPage(shard, 0)
                    .thenCompose(page -> inspectFirstPage(shard, page)));
    if (probe.isCompletedExceptionally()) {
      failedShards.add(shard);
      probesByShard.remove(shard, probe);
    }
    return probe;
  }

  private CompletableFuture<Void> probeOtherShards(int shard, int shardCount) {
    return CompletableFuture.allOf(
            IntStream.range(1, Math.min(shardCount, MAX_PROBED_SHARD_COUNT))
                .map(offset -> (shard + offset) % shardCount)
                .filter(other -> !failedShards.contains(other))
                .mapToObj(this::getOrStartProbe)
                .toArray(CompletableFuture[]::new))
        .exceptionally(failure -> null);
  }

  /** A recovery can put a group of 0.1.0 anywhere, and a rebuilt one does not show its release. */
  private CompletableFuture<Boolean> inspectFirstPage(int shard, FeedPage firstPage) {
    return hasFirstReleaseOutcomes(shard, firstPage)
        .thenApply(
            hasOutcomes -> {
              if (hasOutcomes) {
                hasRunFirstRelease = true;
              }
              return hasOutcomes
                  || firstPage.nextPosition() >= FeedPage.MIN_RECOVERED_POSITION
                  || firstPage.groups().stream().anyMatch(FinalGroup::isRebuilt);
            });
  }

  /** The outcomes of 0.1.0 have no decision time, and precede all others. */
  private CompletableFuture<Boolean> hasFirstReleaseOutcomes(int shard, FeedPage firstPage) {
    if (!firstPage.groups().isEmpty()) {
      return completedFuture(firstPage.groups().get(0).outcome().getDecidedAt() == null);
    }
    // The token may see none of this page. A read from any time skips the outcomes of 0.1.0.
    return firstPage.atEnd()
        ? completedFuture(false)
        : firstPageReader
            .readPage(shard, 1)
            .thenApply(page -> page.nextPosition() != firstPage.nextPosition());
  }

  private CompletableFuture<Optional<String>> lookUpGroup(
      Group group, CompletableFuture<GroupResult> undatedRead, boolean needsAnswer) {
    return undatedRead.thenCompose(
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
    if (stored == null) {
      return needsAnswer && undated.status() == GroupStatus.UNKNOWN
          ? Optional.of(
              "release 0.1.0 may have traded this ID without its trade date, and the lookup failed: "
                  + undated.detail())
          : Optional.empty();
    }
    boolean hasSameLegs =
        (outcome != null && outcome.hasLostLegs())
            ? group.legs().containsAll(stored.legs())
            : group.legs().equals(stored.legs());
    // A pending group does not show its submitter.
    if (!hasSameLegs || (outcome == null ? !needsAnswer : outcome.getSubmittedBy() != null)) {
      return Optional.empty();
    }
    return Optional.of(
        "release 0.1.0 %s (%s) for this ID and these legs, without the trade date: omit the date to get it, or use a new ID to trade again"
            .formatted(
                (outcome != null && outcome.getDecidedAt() == null)
                    ? "has an outcome"
                    : "may have begun the group",
                undated.status()));
  }
}
