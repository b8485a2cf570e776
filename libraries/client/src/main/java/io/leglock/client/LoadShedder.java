package io.leglock.client;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.IdLookup;
import io.leglock.protocol.message.client.IdLookupReply;
import io.leglock.protocol.message.client.IntakeNotice;
import io.leglock.protocol.message.client.PositionQuery;
import io.leglock.protocol.message.client.PositionReply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * Refuses at a gateway what one shard's leader cannot take, at no cost to that leader (rule G5).
 *
 * <pre>
 * held -> the leader reports its log position -> a follower at that position looks the ID up
 *      -> refused if it has not begun, and otherwise sent to the leader
 * </pre>
 *
 * <p>If a step fails, the submission is sent to the leader like any other.
 */
final class LoadShedder {
  /** The requests of a {@link Dispatcher}, of which it may itself send a held one at any time. */
  interface Owner {
    void startRequest(Request request, long nowNs);

    void sendRequest(Request request, long nowNs);

    void refuseShedRequest(Request request, long nowNs);

    /** Returns a connected follower of {@code shard}, or {@link ClientActor#ANY_NODE}. */
    int selectFollower(int shard);
  }

  private static final long QUERY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /** In an outage, the held submissions wait this long for a position. */
  private static final long OUTAGE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A query waits behind the lane's unread submissions, to which the held ones must not add. */
  private static final long QUERY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private static final long LOOKUP_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final int shard;
  private final Owner owner;
  private final AccountPacer pacer = new AccountPacer();

  /** The submissions that the next query covers. */
  private List<SubmissionRequest> heldRequests = new ArrayList<>();

  /** Those of the last query, which wait until the followers are likely to have its position. */
  private final List<Lookup> pendingLookups = new ArrayList<>();

  private boolean isQuerying;
  private long nextQueryNs;

  LoadShedder(int shard, Owner owner) {
    this.shard = shard;
    this.owner = owner;
  }

  void onNotice(IntakeNotice notice, long nowNs) {
    pacer.applyNotice(notice, nowNs);
  }

  /** Returns whether {@code request} must not be sent now. */
  boolean tryHoldRequest(SubmissionRequest request, long nowNs) {
    if (!pacer.isLimited(nowNs) || request.hasMetShedder || !request.canBeShed()) {
      return false;
    }
    request.hasMetShedder = true;
    if (nowNs <= request.getStartDeadlineNs()
        && pacer.tryTakeToken(request.getGroupKey().account(), nowNs)) {
      return false;
    }
    heldRequests.add(request);
    return true;
  }

  /** Returns when to call it again. */
  long poll(long nowNs) {
    if (isQuerying || (heldRequests.isEmpty() && pendingLookups.isEmpty())) {
      return Actor.NO_DEADLINE;
    }
    if (nowNs < nextQueryNs) {
      return nextQueryNs;
    }
    for (Lookup lookup : pendingLookups) {
      lookup.sendTo(owner.selectFollower(shard), nowNs);
    }
    pendingLookups.clear();
    if (!heldRequests.isEmpty()) {
      sendQuery(nowNs);
    }
    return Actor.NO_DEADLINE;
  }

  private void sendQuery(long nowNs) {
    List<SubmissionRequest> covered = heldRequests;
    heldRequests = new ArrayList<>();
    isQuerying = true;
    owner.startRequest(
        new Call(attemptId -> new PositionQuery(attemptId, shard), nowNs + QUERY_TIMEOUT_NS) {
          @Override
          long getStartDeadlineNs() {
            return nowNs + OUTAGE_TIMEOUT_NS;
          }

          @Override
          void reportReply(ClientReply result, long replyNs) {
            if (result instanceof PositionReply position) {
              addLookups(position, covered);
            } else {
              sendRequests(covered, replyNs);
            }
            finishQuery(replyNs);
          }

          @Override
          void reportError(ErrorCode code, String detail, long errorNs) {
            sendRequests(covered, errorNs);
            finishQuery(errorNs);
          }
        },
        nowNs);
  }

  private void finishQuery(long nowNs) {
    isQuerying = false;
    nextQueryNs = nowNs + QUERY_INTERVAL_NS;
  }

  private void addLookups(PositionReply position, List<SubmissionRequest> covered) {
    for (int start = 0; start < covered.size(); start += IdLookup.MAX_ID_COUNT) {
      int end = Math.min(covered.size(), start + IdLookup.MAX_ID_COUNT);
      pendingLookups.add(new Lookup(position, covered.subList(start, end)));
    }
  }

  private void sendRequests(List<SubmissionRequest> requests, long nowNs) {
    for (SubmissionRequest request : requests) {
      if (request.isHeld) {
        owner.sendRequest(request, nowNs);
      }
    }
  }

  private class Call extends ClusterRequest {
    Call(LongFunction<ClientRequest> messageFactory, long resultDeadlineNs) {
      super(
          LoadShedder.this.shard,
          (attemptId, link) -> messageFactory.apply(attemptId),
          resultDeadlineNs);
      isUnknownFinal = true;
    }
  }

  /** Submissions that were held before the query that {@code position} answers was sent. */
  private final class Lookup {
    private final PositionReply position;
    private final List<SubmissionRequest> requests;

    Lookup(PositionReply position, List<SubmissionRequest> requests) {
      this.position = position;
      this.requests = requests;
    }

    void sendTo(int node, long nowNs) {
      List<GroupId> ids = requests.stream().map(request -> request.getGroupKey().toId()).toList();
      Call call =
          new Call(
              attemptId ->
                  new IdLookup(attemptId, shard, position.term(), position.appliedIndex(), ids),
              nowNs + (node == ClientActor.ANY_NODE ? QUERY_TIMEOUT_NS : LOOKUP_TIMEOUT_NS)) {
            @Override
            void reportReply(ClientReply result, long replyNs) {
              if (result instanceof IdLookupReply lookup) {
                refuseUnknownIds(new HashSet<>(lookup.knownIndexes()), replyNs);
              }
              sendRequests(requests, replyNs);
            }

            @Override
            void reportError(ErrorCode code, String detail, long errorNs) {
              // For a follower that has stalled, the leader's lookup is still cheaper than
              // refusals.
              if (node != ClientActor.ANY_NODE && requests.stream().anyMatch(held -> held.isHeld)) {
                sendTo(ClientActor.ANY_NODE, errorNs);
              } else {
                sendRequests(requests, errorNs);
              }
            }
          };
      call.pinnedNode = node;
      owner.startRequest(call, nowNs);
    }

    private void refuseUnknownIds(Set<Integer> knownIndexes, long nowNs) {
      for (int index = 0; index < requests.size(); index++) {
        SubmissionRequest request = requests.get(index);
        if (request.isHeld && !request.isWithdrawn() && !knownIndexes.contains(index)) {
          owner.refuseShedRequest(request, nowNs);
        }
      }
    }
  }
}
