package io.leglock.gateway.stream;

import io.leglock.client.RequestFailedException;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the outcomes of one shard that precede the tail buffer, one page at a time. Readers at
 * nearby positions share each page, so a crowd that resumes together costs the shard one scan.
 * Tokens take turns. It is thread-safe.
 */
final class ShardHistory {
  static final int MAX_WAITER_COUNT = 16_384;

  /** Past half of the limit, only the tokens with fewer waiters get more. */
  private static final int RESERVED_WAITERS_PER_TOKEN = 4;

  /** The oldest waiter lets readers that are this close behind it catch up, and then joins them. */
  private static final long MAX_JOIN_DISTANCE = 32L * FeedPage.MAX_SCANNED_COUNT;

  private static final int MAX_DEFERRAL_COUNT = 64;

  /** Separate reads of this many average accounts cost about as much as a scan of all outcomes. */
  private static final int MIN_CROWD_SIZE = 16;

  /** Keeps a query far below the size of a request frame. */
  private static final int MAX_RANGE_COUNT = 1_024;

  /** {@code outcomes} can have earlier positions and other accounts than a reader asked for. */
  record Page(OutcomeChunk outcomes, long nextPosition, boolean atEnd) {}

  private static final class Waiter {
    final long position;
    final FeedFilter filter;
    final boolean isShared;
    final CompletableFuture<Page> result = new CompletableFuture<>();

    Waiter(long position, FeedFilter filter, boolean isShared) {
      this.position = position;
      this.filter = filter;
      this.isShared = isShared;
    }

    /** Position 0 stays valid after a recovery, and its page says nothing about position 1. */
    boolean canJoin(Waiter first, long maxDistance) {
      return isShared
          && first.isShared
          && filter.sinceMs() == first.filter.sinceMs()
          && filter.epochDay() == first.filter.epochDay()
          && (position == 0) == (first.position == 0)
          && position >= first.position
          && position - first.position < maxDistance;
    }
  }

  private final int shard;
  private final ShardClient client;

  /** In the order of the tokens' turns. */
  private final Map<String, List<Waiter>> waitersByTokenName = new LinkedHashMap<>();

  private int waiterCount;
  private boolean isReading;
  private int deferralCount;

  ShardHistory(int shard, ShardClient client) {
    this.shard = shard;
    this.client = client;
  }

  /**
   * Reads a page that ends after {@code position}, or at the end of the feed. The caller may cancel
   * the result.
   *
   * @param isShared false if the page's end must not depend on other readers
   */
  synchronized CompletableFuture<Page> readPage(
      String tokenName, long position, FeedFilter filter, boolean isShared) {
    int tokenCount = waitersByTokenName.getOrDefault(tokenName, List.of()).size();
    if (waiterCount >= MAX_WAITER_COUNT / (tokenCount < RESERVED_WAITERS_PER_TOKEN ? 1 : 2)) {
      return CompletableFuture.failedFuture(
          new RequestFailedException(
              ErrorCode.OVERLOADED, waiterCount + " feed reads wait for shard " + shard));
    }
    Waiter waiter = new Waiter(position, filter, isShared);
    waitersByTokenName.computeIfAbsent(tokenName, unused -> new ArrayList<>()).add(waiter);
    waiterCount++;
    startRead();
    return waiter.result;
  }

  private void startRead() {
    if (isReading) {
      return;
    }
    waitersByTokenName.values().forEach(list -> list.removeIf(waiter -> waiter.result.isDone()));
    waitersByTokenName.values().removeIf(List::isEmpty);
    List<Waiter> waiters = listWaiters();
    waiterCount = waiters.size();
    if (waiters.isEmpty()) {
      return;
    }
    Waiter first = selectWaiter(waiters);
    List<Waiter> members = selectMembers(first, waiters);
    FeedFilter filter = first.filter.withAccounts(uniteAccounts(members));
    isReading = true;
    var unused =
        client
            .sendQuery(shard, requestId -> new FeedQuery(requestId, shard, first.position, filter))
            .whenComplete((reply, failure) -> onAnswer(first, members, (FeedPage) reply, failure));
  }

  /**
   * Returns the waiters that share the page of {@code first}. They then advance together, so a
   * reader that the account index serves shares its page with other accounts only in a crowd.
   */
  private static List<Waiter> selectMembers(Waiter first, List<Waiter> waiters) {
    List<Waiter> neighbors =
        waiters.stream()
            .filter(
                waiter -> waiter.equals(first) || waiter.canJoin(first, FeedPage.MAX_SCANNED_COUNT))
            .toList();
    if (neighbors.stream().filter(waiter -> waiter.filter.isSelective()).count()
        >= MIN_CROWD_SIZE) {
      return neighbors;
    }
    return neighbors.stream()
        .filter(
            waiter ->
                first.filter.isSelective()
                    ? waiter.filter.equals(first.filter)
                    : !waiter.filter.isSelective())
        .toList();
  }

  /** Returns a set with at least the accounts of {@code members}, who each filter the page. */
  private static AccountSet uniteAccounts(List<Waiter> members) {
    AccountSet union =
        AccountSet.of(
            members.stream()
                .flatMap(member -> member.filter.accounts().listRanges().stream())
                .toList());
    return union.listRanges().size() <= MAX_RANGE_COUNT ? union : AccountSet.ALL;
  }

  /** Starts with the oldest waiter of the token whose turn it is. */
  private List<Waiter> listWaiters() {
    return waitersByTokenName.values().stream().flatMap(List::stream).toList();
  }

  private Waiter selectWaiter(List<Waiter> waiters) {
    Waiter oldest = waiters.get(0);
    Waiter selected = oldest;
    if (deferralCount < MAX_DEFERRAL_COUNT) {
      for (Waiter waiter : waiters) {
        if (waiter.position < selected.position && oldest.canJoin(waiter, MAX_JOIN_DISTANCE)) {
          selected = waiter;
        }
      }
    }
    deferralCount = selected.equals(oldest) ? 0 : deferralCount + 1;
    if (deferralCount == 0) {
      String tokenName = waitersByTokenName.keySet().iterator().next();
      waitersByTokenName.put(tokenName, waitersByTokenName.remove(tokenName));
    }
    return selected;
  }

  private synchronized void onAnswer(
      Waiter first, List<Waiter> members, @Nullable FeedPage reply, Throwable failure) {
    if (reply == null) {
      failWaiters(first, FeedFailures.unwrapFailure(failure));
    } else {
      OutcomeChunk outcomes = new OutcomeChunk();
      reply.entries().forEachEntry(outcomes::addEntry);
      Page page = new Page(outcomes, reply.nextPosition(), reply.atEnd());
      for (Waiter member : members) {
        if (member.equals(first)
            || member.position < page.nextPosition()
            || (member.position == page.nextPosition() && page.atEnd())) {
          member.result.complete(page);
        }
      }
    }
    isReading = false;
    startRead();
  }

  /** An outage fails every waiter, or each would wait for the timeouts of all before it. */
  private void failWaiters(Waiter first, RequestFailedException failure) {
    boolean concernsQuery =
        failure.getCode() == ErrorCode.INVALID || failure.getCode() == ErrorCode.TRADE_DATE_DROPPED;
    for (Waiter waiter : listWaiters()) {
      if (!concernsQuery || waiter.equals(first) || waiter.canJoin(first, 1)) {
        waiter.result.completeExceptionally(failure);
      }
    }
  }
}
