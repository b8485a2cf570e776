package io.leglock.coordinator.session;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;

/** Drives a link's admission and budget in steps of 1 ms, against a venue with one FIFO queue. */
final class LinkModel {
  static final int ACCOUNT_COUNT = 10;
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long LEASE_NS = 49 * MILLISECOND_NS;
  private static final long HEARTBEAT_INTERVAL_NS = 50 * MILLISECOND_NS;

  /** A group occupies the budget for its round trip and 102 ms, so this sustains 100 per ms. */
  private static final double GROUPS_PER_WINDOW = 11_200;

  private record Request(long sequence, long sentNs, long dueNs) {}

  /** The results of one call to {@link #offerLoad}. */
  static final class Counts {
    final int[] refusedByAccount = new int[ACCOUNT_COUNT];
    int refusedCount;
    int timelyCount;
    int lateCount;
  }

  private final SessionBudget budget = new SessionBudget();
  private final LinkAdmission admission = new LinkAdmission(LEASE_NS, 0);
  private final PriorityQueue<Request> requests =
      new PriorityQueue<>(Comparator.comparingLong(Request::dueNs));
  private final ArrayDeque<Long> heartbeatsSentNs = new ArrayDeque<>();
  private final Random random = new Random(1);
  private long nowNs;
  private long nextSequence;

  int roundTripMs = 10;

  /** Each vote takes a uniformly distributed extra time of up to this much. */
  int maxJitterMs;

  /** The venue's throughput. At 0 the venue is paused. */
  int votesPerMs = Integer.MAX_VALUE;

  /** Offers {@code groupsPerMs[account]} from each account, in random order. */
  Counts offerLoad(int durationMs, int... groupsPerMs) {
    List<Integer> accounts = new ArrayList<>();
    for (int account = 0; account < groupsPerMs.length; account++) {
      accounts.addAll(Collections.nCopies(groupsPerMs[account], account));
    }
    Counts counts = new Counts();
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      nowNs += MILLISECOND_NS;
      exchangeHeartbeats();
      deliverVotes(counts);
      Collections.shuffle(accounts, random);
      accounts.forEach(account -> submitGroup(account, counts));
    }
    return counts;
  }

  boolean hasQueue() {
    return admission.hasQueue(nowNs);
  }

  private void submitGroup(int account, Counts counts) {
    if (admission.checkGroup(
            account, (budget.getUsage(nowNs) + 1) / GROUPS_PER_WINDOW, GROUPS_PER_WINDOW, nowNs)
        != null) {
      counts.refusedByAccount[account]++;
      counts.refusedCount++;
      return;
    }
    admission.onAdmitted(nowNs);
    admission.onReserveSent(nextSequence, nowNs);
    budget.onSent(nextSequence);
    long delayNs = (roundTripMs + random.nextLong(maxJitterMs + 1L)) * MILLISECOND_NS;
    requests.add(new Request(nextSequence++, nowNs, nowNs + delayNs));
  }

  private void exchangeHeartbeats() {
    if (nowNs % HEARTBEAT_INTERVAL_NS == 0) {
      heartbeatsSentNs.add(nowNs);
    }
    while (votesPerMs > 0
        && !heartbeatsSentNs.isEmpty()
        && isAnswerDue(heartbeatsSentNs.element())) {
      admission.onHeartbeatAnswered(heartbeatsSentNs.remove(), nowNs);
    }
  }

  private void deliverVotes(Counts counts) {
    for (int count = 0;
        count < votesPerMs && !requests.isEmpty() && requests.element().dueNs() <= nowNs;
        count++) {
      Request request = requests.remove();
      boolean isLate = nowNs - request.sentNs() >= LEASE_NS;
      budget.onAnswered(request.sequence(), nowNs);
      admission.onVote(request.sequence(), nowNs);
      counts.lateCount += isLate ? 1 : 0;
      counts.timelyCount += isLate ? 0 : 1;
    }
  }

  private boolean isAnswerDue(long sentNs) {
    return nowNs - sentNs >= roundTripMs * MILLISECOND_NS;
  }
}
