package io.leglock.client;

import io.leglock.protocol.actor.Actor;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The open requests, by sequence number and by timer. Attempts have one timeout, so their timers
 * normally arrive in order and form a linked list. All other timers are in a tree.
 */
final class RequestTable {
  private final Long2ObjectHashMap<Request> requestsBySequence = new Long2ObjectHashMap<>();
  private final TreeSet<Request> timerTree = new TreeSet<>(RequestTable::compareTimers);
  private @Nullable Request listHead;
  private @Nullable Request listTail;
  private long lastSequence;

  /** Numbers {@code request}. The caller then sets its timer or removes it. */
  void addRequest(Request request) {
    request.sequence = ++lastSequence;
    requestsBySequence.put(request.sequence, request);
  }

  /** Returns whether {@code request} was open. */
  boolean removeRequest(Request request) {
    removeTimer(request);
    return requestsBySequence.remove(request.sequence) != null;
  }

  @Nullable Request findByAttemptId(long attemptId) {
    return requestsBySequence.get(Request.toSequence(attemptId));
  }

  /** Sets the timer to {@code timerNs}, or to the request's deadline if that is earlier. */
  void setTimer(Request request, long timerNs) {
    removeTimer(request);
    request.timerNs = Math.min(timerNs, request.getDeadlineNs());
    if (request.getSentLink() == null || (listTail != null && request.timerNs < listTail.timerNs)) {
      timerTree.add(request);
    } else {
      linkTimers(listTail, request);
      linkTimers(request, null);
    }
  }

  long getNextTimerNs() {
    return listHead == null && timerTree.isEmpty()
        ? Actor.NO_DEADLINE
        : getNextDueRequest().timerNs;
  }

  Request getNextDueRequest() {
    return listHead != null
            && (timerTree.isEmpty() || compareTimers(listHead, timerTree.first()) < 0)
        ? listHead
        : timerTree.first();
  }

  /** Returns a copy, so that the caller can change the table. It visits every open request. */
  List<Request> listRequests(Predicate<Request> filter) {
    List<Request> requests = new ArrayList<>(timerTree);
    for (Request request = listHead; request != null; request = request.nextTimer) {
      requests.add(request);
    }
    requests.removeIf(filter.negate());
    return requests;
  }

  int getSize() {
    return requestsBySequence.size();
  }

  private void removeTimer(Request request) {
    if (request.previousTimer != null || request.equals(listHead)) {
      linkTimers(request.previousTimer, request.nextTimer);
      request.previousTimer = null;
      request.nextTimer = null;
    } else if (request.timerNs != Request.NO_TIMER) {
      timerTree.remove(request);
    }
  }

  /** Makes {@code previous} and {@code next} adjacent. Null stands for an end of the list. */
  private void linkTimers(@Nullable Request previous, @Nullable Request next) {
    if (previous == null) {
      listHead = next;
    } else {
      previous.nextTimer = next;
    }
    if (next == null) {
      listTail = previous;
    } else {
      next.previousTimer = previous;
    }
  }

  private static int compareTimers(Request left, Request right) {
    int order = Long.compare(left.timerNs, right.timerNs);
    return order != 0 ? order : Long.compare(left.sequence, right.sequence);
  }
}
