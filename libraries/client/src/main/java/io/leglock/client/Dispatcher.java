package io.leglock.client;

import io.leglock.client.Links.LeaderState;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.IntakeNotice;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.LeaderTiming;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.protocol.metrics.Metrics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Sends each open request over its link, and retries it until it has a result or times out. */
final class Dispatcher implements LoadShedder.Owner {
  /** Far above a normal group's latency. A failover is announced, and does not wait for this. */
  static final long ATTEMPT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * A backlog reaches a new leader while it still logs on, and the leader spreads the starts. New
   * requests are not paced.
   */
  static final int PACED_BATCH_SIZE = 250;

  private static final long PACING_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A gateway that runs a whole backlog's timers at once is silent, which looks like an outage. */
  static final int MAX_TIMERS_PER_POLL = 1_024;

  private static final long LINK_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Later redirects back off, since two nodes can name each other during an election. */
  private static final int MAX_IMMEDIATE_REDIRECTS = 2;

  /**
   * Added to the backoff while a shard has no leader. The next one announces itself, so earlier
   * retries would only load the replicas that must elect it; see journal/full-restart.md.
   */
  private static final int LEADERLESS_BACKOFF_DOUBLINGS = 4;

  private static final String SHED_DETAIL =
      "the shard is at its capacity, and the account exceeds its share";

  private final RequestTable requests = new RequestTable();

  /** By shard, the requests that are sent, paced, as soon as a link can take them. */
  private final Map<Integer, Set<Request>> queues = new TreeMap<>();

  /** For each shard whose leader has ever limited its intake. */
  private final Map<Integer, LoadShedder> shedders = new TreeMap<>();

  private final Links links;
  private final Network network;
  private final Backoff backoff;
  private final AtomicLong retryCount;
  private final AtomicLong shedCount;
  private long nextPacingNs = Actor.NO_DEADLINE;
  private long lastPacingNs;

  /** Why the last connection was refused, which explains a later timeout. */
  private @Nullable Rejection connectionError;

  Dispatcher(Links links, Backoff backoff, Metrics metrics) {
    this.links = links;
    this.network = links.network;
    this.backoff = backoff;
    this.retryCount = metrics.getCounter("client_retries");
    this.shedCount = metrics.getCounter("gateway_groups_shed");
  }

  int getOpenRequestCount() {
    return requests.getSize();
  }

  boolean awaitsOnlyPages() {
    return requests.getSize() > 0
        && requests.listRequests(open -> !(open instanceof PageRequest)).isEmpty();
  }

  boolean awaitsReply(NodeLink link) {
    return !requests.listRequests(open -> link.equals(open.getSentLink())).isEmpty();
  }

  /** Sends the requests that have waited for {@code topology}. */
  void routeWaitingRequests(Topology topology, long nowNs) {
    for (Request request : requests.listRequests(open -> open.shard == Request.NO_SHARD)) {
      routeRequest(request, topology, nowNs);
    }
  }

  @Override
  public void startRequest(Request request, long nowNs) {
    requests.addRequest(request);
    request.startedNs = nowNs;
    Topology topology = links.topology;
    if (topology == null) {
      sendRequest(request, nowNs);
    } else {
      routeRequest(request, topology, nowNs);
    }
  }

  void onReply(NodeLink sender, ClientReply reply, long nowNs) {
    Request request = requests.findByAttemptId(reply.requestId());
    if (request == null) {
      return;
    }
    if (sender.equals(request.getSentLink())) {
      sender.trustedUntilNs = nowNs + ATTEMPT_TIMEOUT_NS / 2;
      if (reply.requestId() == request.getAttemptId()) {
        sender.readAttemptCount = Math.max(sender.readAttemptCount, request.linkPosition);
      }
    }
    if (reply instanceof Redirect redirect) {
      onRedirect(sender, request, redirect, nowNs);
    } else if (reply instanceof Rejection rejection) {
      onRejection(sender, request, rejection, nowNs);
    } else if (reply instanceof LeaderTiming timing) {
      request.onLeaderTiming(timing.durationNs(), nowNs);
    } else if (request.tryConsumeInterimReply(reply)) {
      if (request.recordAnswer(reply.requestId(), /* startedNothing= */ true)) {
        sendRequest(request, nowNs);
      }
    } else {
      removeRequest(request);
      request.reportReply(reply, nowNs);
    }
  }

  void onLeaderNotice(NodeLink sender, LeaderNotice notice) {
    if (links.acceptNotice(sender, notice)) {
      requests
          .listRequests(
              open ->
                  open.shard == notice.shard()
                      && open.pinnedNode == ClientActor.ANY_NODE
                      && !open.isHeld
                      && !sender.equals(open.getSentLink()))
          .forEach(
              request -> {
                request.clearOutageReports();
                enqueueRequest(request);
              });
    }
  }

  void onIntakeNotice(IntakeNotice notice, long nowNs) {
    shedders
        .computeIfAbsent(notice.shard(), shard -> new LoadShedder(shard, this))
        .onNotice(notice, nowNs);
  }

  void onLinkLost(NodeLink link, long nowNs) {
    for (Request request : requests.listRequests(open -> link.equals(open.getSentLink()))) {
      scheduleRetry(request, nowNs);
    }
  }

  /** Ends the backoff of every request that is not in flight, since a new gateway may take it. */
  void resendWaitingRequests() {
    requests
        .listRequests(open -> open.shard != Request.NO_SHARD && open.getSentLink() == null)
        .forEach(this::enqueueRequest);
  }

  /** Sets or clears why connections are refused. */
  void setConnectionError(@Nullable Rejection error) {
    connectionError = error;
  }

  /** Ends the requests that only a peer of another wire version could take. */
  void failIncompatibleRequests(long nowNs) {
    if (connectionError != null && connectionError.code() == ErrorCode.INVALID) {
      for (Request request : requests.listRequests(open -> links.isUnreachable(open, nowNs))) {
        failAfterTimeout(request, nowNs);
      }
    }
  }

  /** Has the queues examined at the next pacing interval. */
  void schedulePacing() {
    if (!queues.isEmpty()) {
      nextPacingNs = lastPacingNs + PACING_INTERVAL_NS;
    }
  }

  void failAllRequests(ErrorCode code, String detail, long nowNs) {
    // A shedder would send or look up its held requests when its own call fails.
    requests.listRequests(open -> open.isHeld).forEach(open -> open.isHeld = false);
    for (Request request : requests.listRequests(open -> true)) {
      failRequest(request, code, detail, nowNs);
    }
  }

  /** Returns when to call it again. */
  long runTimers(long nowNs) {
    for (int count = 0;
        count < MAX_TIMERS_PER_POLL && requests.getNextTimerNs() <= nowNs;
        count++) {
      onTimer(requests.getNextDueRequest(), nowNs);
    }
    if (nowNs >= nextPacingNs) {
      sendPacedBatches(nowNs);
    }
    long deadlineNs = Actor.NO_DEADLINE;
    if (!shedders.isEmpty()) {
      for (LoadShedder shedder : shedders.values()) {
        deadlineNs = Math.min(deadlineNs, shedder.poll(nowNs));
      }
    }
    return Math.min(Math.min(requests.getNextTimerNs(), nextPacingNs), deadlineNs);
  }

  @Override
  public int selectFollower(int shard) {
    return links.selectFollower(shard);
  }

  @Override
  public void refuseShedRequest(Request request, long nowNs) {
    shedCount.incrementAndGet();
    request.isLookedUp = true;
    failRequest(request, ErrorCode.OVERLOADED, SHED_DETAIL, nowNs);
  }

  private void routeRequest(Request request, Topology knownTopology, long nowNs) {
    try {
      request.shard = request.resolveShard(knownTopology);
    } catch (InvalidGroupException e) {
      failRequest(request, ErrorCode.INVALID, String.valueOf(e.getMessage()), nowNs);
      return;
    }
    if (request.shard == Request.NO_SHARD) {
      removeRequest(request);
      request.reportReply(new Welcome(0, 0, knownTopology), nowNs);
    } else {
      links.onRequestRouted(request);
      sendRequest(request, nowNs);
    }
  }

  private boolean tryHoldRequest(Request request, long nowNs) {
    LoadShedder shedder = shedders.isEmpty() ? null : shedders.get(request.shard);
    request.isHeld =
        shedder != null
            && request instanceof SubmissionRequest submission
            && shedder.tryHoldRequest(submission, nowNs);
    if (request.isHeld) {
      requests.setTimer(request, Actor.NO_DEADLINE);
    }
    return request.isHeld;
  }

  @Override
  public void sendRequest(Request request, long nowNs) {
    if (request.isWithdrawn()) {
      failRequest(request, ErrorCode.UNAUTHENTICATED, "the token is revoked", nowNs);
      return;
    }
    dequeueRequest(request);
    if (tryHoldRequest(request, nowNs)) {
      return;
    }
    NodeLink link = links.selectLink(request, nowNs);
    if (request.shard == Request.NO_SHARD) {
      requests.setTimer(request, Actor.NO_DEADLINE);
    } else if (link == null) {
      if (request.acceptsAnyShard || request.pinnedNode != ClientActor.ANY_NODE) {
        requests.setTimer(request, nowNs + LINK_WAIT_NS);
      } else {
        enqueueRequest(request);
      }
    } else {
      if (request.getAttemptCount() > 0) {
        retryCount.incrementAndGet();
      }
      link.isRequested = true;
      network.send(link.address, request.startAttempt(link, nowNs));
      awaitAnswer(request, link, nowNs);
    }
  }

  /** All nearby links have one timeout, which keeps their timers in the table's ordered list. */
  private void awaitAnswer(Request request, NodeLink link, long nowNs) {
    long extensionNs = link.roundTripNs < LINK_WAIT_NS ? 0 : link.roundTripNs;
    requests.setTimer(request, nowNs + links.getAttemptTimeoutNs(request) + extensionNs);
  }

  private void onRedirect(NodeLink sender, Request request, Redirect redirect, long nowNs) {
    if (!request.recordAnswer(redirect.requestId(), !redirect.hasOutcome())) {
      return;
    }
    LeaderState leaderState = links.acceptRedirect(sender, request, redirect, nowNs);
    if (leaderState == LeaderState.ABSENT) {
      request.recordOutageReport(links.hasConfirmedOutageReports(), nowNs);
    } else {
      request.clearOutageReports();
    }
    boolean hasLeader = leaderState == LeaderState.READY;
    if (hasLeader && request.getAttemptCount() <= MAX_IMMEDIATE_REDIRECTS) {
      sendRequest(request, nowNs);
    } else {
      scheduleRetry(request, hasLeader ? 0 : LEADERLESS_BACKOFF_DOUBLINGS, nowNs);
    }
  }

  private void onRejection(NodeLink sender, Request request, Rejection rejection, long nowNs) {
    ErrorCode code = rejection.code();
    if (code == ErrorCode.NO_QUORUM) {
      request.recordOutageReport(links.hasConfirmedOutageReports(), nowNs);
      request.lastRejectionDetail = rejection.detail();
    }
    if (!request.recordAnswer(rejection.requestId(), code != ErrorCode.UNKNOWN)) {
      // A group that waited for its whole timeout can be refused between two attempts.
      boolean isLastAnswer =
          request.needsLookup() && !request.mayHaveStarted() && code != ErrorCode.NO_QUORUM;
      boolean isDue =
          nowNs >= request.getDeadlineNs()
              && (code != ErrorCode.NO_QUORUM || request.isOutageConfirmed());
      if (code.isRefusal() && (isLastAnswer || isDue)) {
        rejectRequest(request, rejection, nowNs);
      }
      return;
    }
    // UNAUTHENTICATED can mean only that the connection is new: the answer to Hello decides.
    // After an unanswered attempt a refusal settles nothing, and the outcome is worth waiting for.
    if ((code == ErrorCode.UNKNOWN && !request.isUnknownFinal)
        || code == ErrorCode.NO_QUORUM
        || code == ErrorCode.UNAUTHENTICATED
        || (code.isRefusal() && request.mayHaveStarted())) {
      request.lastRejectionDetail = rejection.detail();
      scheduleRetry(request, nowNs);
    } else if (request.tryResampleClock(code)) {
      links.probeLink(sender);
      scheduleRetry(request, nowNs);
    } else {
      rejectRequest(request, rejection, nowNs);
    }
  }

  private void rejectRequest(Request request, Rejection rejection, long nowNs) {
    request.isLookedUp = rejection.lookedUp() && !request.mayHaveStarted();
    failRequest(request, rejection.code(), rejection.detail(), nowNs);
  }

  private void onTimer(Request request, long nowNs) {
    NodeLink sentLink = request.getSentLink();
    if (sentLink != null
        && request.tryAwaitTransfer(
            sentLink, network.getLastPartialInputNs(sentLink.address), nowNs)) {
      links.probeLink(sentLink);
      awaitAnswer(request, sentLink, nowNs);
    } else if (nowNs >= request.getDeadlineNs()) {
      onDeadline(request, nowNs);
    } else if (sentLink == null) {
      sendRequest(request, nowNs);
    } else if (nowNs >= sentLink.trustedUntilNs) {
      links.suspectLink(sentLink, request);
      scheduleRetry(request, nowNs);
    } else if (request.wasUnread || sentLink.readAttemptCount < request.linkPosition) {
      // The node is still answering earlier attempts, and a retry would lengthen its backlog. Once
      // it has read this one, it has one more timeout in which to answer.
      request.wasUnread = sentLink.readAttemptCount < request.linkPosition;
      awaitAnswer(request, sentLink, nowNs);
    } else {
      // The attempt was lost, or its group waits in the start queue of a healthy leader.
      scheduleRetry(request, nowNs);
    }
  }

  /**
   * Rule C2: only an outage is a reason to refuse an ID that no leader has looked up. Behind a slow
   * link or a full gateway the request goes on, and the leader enforces its start deadline.
   */
  private void onDeadline(Request request, long nowNs) {
    if (request.isOutageConfirmed() || links.isUnreachable(request, nowNs)) {
      failAfterTimeout(request, nowNs);
    } else if (request.tryPostponeDeadline(LINK_WAIT_NS, nowNs)) {
      sendRequest(request, nowNs);
    } else if (request.needsLookup() && !request.mayHaveStarted()) {
      failRequest(
          request,
          ErrorCode.UNKNOWN,
          "no leader looked the ID up before the timeout, so an earlier submission may have traded",
          nowNs);
    } else {
      failAfterTimeout(request, nowNs);
    }
  }

  private void failAfterTimeout(Request request, long nowNs) {
    if (connectionError != null && !links.isReady()) {
      failRequest(request, connectionError.code(), connectionError.detail(), nowNs);
    } else {
      failRequest(request, ErrorCode.NO_QUORUM, describeTimeout(request), nowNs);
    }
  }

  private String describeTimeout(Request request) {
    if (links.topology == null) {
      return "no seed answered in time: check that the cluster runs, the endpoints and TLS";
    }
    String lastDetail = request.lastRejectionDetail;
    if (request.mayHaveStarted()) {
      return "no result arrived before the timeout"
          + (lastDetail == null ? "" : "; the last error was: " + lastDetail);
    }
    return lastDetail == null ? "the shard had no reachable leader before the timeout" : lastDetail;
  }

  private void scheduleRetry(Request request, long nowNs) {
    scheduleRetry(request, /* extraDoublings= */ 0, nowNs);
  }

  private void scheduleRetry(Request request, int extraDoublings, long nowNs) {
    request.abandonAttempt();
    dequeueRequest(request);
    requests.setTimer(
        request, nowNs + backoff.computeDelayNs(request.getAttemptCount() + extraDoublings));
  }

  private void enqueueRequest(Request request) {
    request.abandonAttempt();
    requests.setTimer(request, Actor.NO_DEADLINE);
    request.isHeld = false;
    request.queue = queues.computeIfAbsent(request.shard, shard -> new LinkedHashSet<>());
    request.queue.add(request);
    schedulePacing();
  }

  private static void dequeueRequest(Request request) {
    request.isHeld = false;
    if (request.queue != null) {
      request.queue.remove(request);
      request.queue = null;
    }
  }

  /** In {@link #runTimers}, the first use of the lambda would deoptimize the whole event loop. */
  private void sendPacedBatches(long nowNs) {
    lastPacingNs = nowNs;
    nextPacingNs = Actor.NO_DEADLINE;
    for (Set<Request> queue : List.copyOf(queues.values())) {
      sendPacedBatch(queue, nowNs);
    }
    queues.values().removeIf(Set::isEmpty);
  }

  private void sendPacedBatch(Set<Request> queue, long nowNs) {
    for (int count = 0; count < PACED_BATCH_SIZE && !queue.isEmpty(); count++) {
      Request request = queue.iterator().next();
      if (links.selectLink(request, nowNs) == null) {
        return;
      }
      sendRequest(request, nowNs);
    }
    if (!queue.isEmpty()) {
      schedulePacing();
    }
  }

  private void failRequest(Request request, ErrorCode code, String detail, long nowNs) {
    if (removeRequest(request)) {
      request.reportFailure(code, detail, nowNs);
    }
  }

  private boolean removeRequest(Request request) {
    dequeueRequest(request);
    return requests.removeRequest(request);
  }
}
