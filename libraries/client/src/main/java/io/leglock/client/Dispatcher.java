package io.leglock.client;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.LeaderTiming;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.metrics.Stage;
import io.leglock.protocol.metrics.StageHistogram;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Sends each open request to its shard, and retries it until it has a result or times out. */
final class Dispatcher {
  /** Far above a normal group's latency. A failover is announced, and does not wait for this. */
  static final long ATTEMPT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * A backlog reaches a new leader while it still logs on, and the leader spreads the starts. New
   * requests are not paced.
   */
  static final int PACED_BATCH_SIZE = 250;

  private static final long PACING_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long LINK_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Later redirects back off, since two nodes can name each other during an election. */
  private static final int MAX_IMMEDIATE_REDIRECTS = 2;

  /**
   * Added to the backoff while a shard has no leader. The next one announces itself, so earlier
   * retries would only load the replicas that must elect it; see journal/full-restart.md.
   */
  private static final int LEADERLESS_BACKOFF_DOUBLINGS = 4;

  private final RequestTable requests = new RequestTable();
  private final List<ShardRoute> routes = new ArrayList<>();
  private final NodeLinks links;
  private final Network network;
  private final Backoff backoff;
  private final AtomicLong retryCount;
  private final StageHistogram clientStage;
  private @Nullable Topology topology;
  private long nextPacingNs = Actor.NO_DEADLINE;
  private long lastPacingNs;

  Dispatcher(NodeLinks links, Network network, Backoff backoff, Metrics metrics) {
    this.links = links;
    this.network = network;
    this.backoff = backoff;
    this.clientStage = new StageHistogram(metrics, Stage.CLIENT);
    this.retryCount = metrics.getCounter("client_retries");
  }

  @Nullable Topology getTopology() {
    return topology;
  }

  int getOpenRequestCount() {
    return requests.getSize();
  }

  void applyTopology(Topology newTopology, long nowNs) {
    topology = newTopology;
    for (int shard = 0; shard < newTopology.shards().size(); shard++) {
      if (shard == routes.size()) {
        routes.add(new ShardRoute());
      }
      List<NodeLink> replicas = new ArrayList<>();
      for (int node : newTopology.shards().get(shard).nodes()) {
        replicas.add(getReplicaLink(shard, node));
      }
      routes.get(shard).setReplicas(replicas);
    }
    for (Request request : requests.listRequests(open -> open.shard == Request.NO_SHARD)) {
      routeRequest(request, newTopology, nowNs);
    }
  }

  void startRequest(Request request, long nowNs) {
    requests.addRequest(request);
    if (topology == null) {
      links.probeAllLinks();
      requests.setTimer(request, Actor.NO_DEADLINE);
    } else {
      routeRequest(request, topology, nowNs);
    }
  }

  void onReply(Address sender, ClientReply reply, long nowNs) {
    Request request = requests.findByAttemptId(reply.requestId());
    if (request == null) {
      return;
    }
    NodeLink sentLink = request.getSentLink();
    if (sentLink != null && sentLink.address.equals(sender)) {
      sentLink.trustedUntilNs = nowNs + ATTEMPT_TIMEOUT_NS / 2;
      if (request.getAttemptCount() == 1) {
        sentLink.highestAnsweredSequence =
            Math.max(sentLink.highestAnsweredSequence, request.sequence);
      }
    }
    if (reply instanceof Redirect redirect) {
      onRedirect(links.getLink(sender), request, redirect, nowNs);
    } else if (reply instanceof Rejection rejection) {
      onRejection(links.getLink(sender), request, rejection, nowNs);
    } else if (reply instanceof LeaderTiming timing && request instanceof SubmitRequest submit) {
      clientStage.recordDuration(submit.getAgeNs(nowNs) - timing.durationNs());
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
    if (notice.shard() < routes.size()
        && routes.get(notice.shard()).acceptNotice(sender, notice.term())) {
      requests
          .listRequests(
              open ->
                  open.shard == notice.shard()
                      && open.pinnedNode == ClientActor.ANY_NODE
                      && !sender.equals(open.getSentLink()))
          .forEach(this::enqueueRequest);
    }
  }

  void onLinkLost(NodeLink link, long nowNs) {
    for (Request request : requests.listRequests(open -> link.equals(open.getSentLink()))) {
      scheduleRetry(request, nowNs);
    }
  }

  /** Has the queues examined at the next pacing interval. */
  void schedulePacing() {
    nextPacingNs = lastPacingNs + PACING_INTERVAL_NS;
  }

  void failAllRequests(ErrorCode code, String detail, long nowNs) {
    for (Request request : requests.listRequests(open -> true)) {
      failRequest(request, code, detail, nowNs);
    }
  }

  /** Returns when to call it again. */
  long runTimers(long nowNs) {
    while (requests.getNextTimerNs() <= nowNs) {
      onTimer(requests.getNextDueRequest(), nowNs);
    }
    if (nowNs >= nextPacingNs) {
      lastPacingNs = nowNs;
      nextPacingNs = Actor.NO_DEADLINE;
      for (ShardRoute route : routes) {
        sendPacedBatch(route, nowNs);
      }
    }
    return Math.min(requests.getNextTimerNs(), nextPacingNs);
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
      links.connectShard(knownTopology, request.shard);
      sendRequest(request, nowNs);
    }
  }

  private void sendRequest(Request request, long nowNs) {
    if (request.acceptsAnyShard) {
      routes.get(request.shard).queue.remove(request);
      request.shard = selectNextShard(request.shard);
    }
    ShardRoute route = routes.get(request.shard);
    NodeLink link =
        request.pinnedNode == ClientActor.ANY_NODE
            ? route.selectLink(request.sequence + request.getAttemptCount())
            : getReplicaLink(request.shard, request.pinnedNode);
    if (link == null) {
      route.getReplicas().forEach(links::probeLink);
      enqueueRequest(request);
      if (request.acceptsAnyShard) {
        requests.setTimer(request, nowNs + LINK_WAIT_NS);
      }
    } else if (!link.isReady) {
      links.probeLink(link);
      requests.setTimer(request, nowNs + LINK_WAIT_NS);
    } else {
      if (request.getAttemptCount() > 0) {
        retryCount.incrementAndGet();
      }
      link.isRequested = true;
      network.send(link.address, request.startAttempt(link, nowNs));
      requests.setTimer(request, nowNs + ATTEMPT_TIMEOUT_NS);
    }
  }

  /** Returns the first shard after {@code shard} that has a connection, or else the next one. */
  private int selectNextShard(int shard) {
    for (int offset = 1; offset <= routes.size(); offset++) {
      int candidate = (shard + offset) % routes.size();
      if (routes.get(candidate).selectLink(0) != null) {
        return candidate;
      }
    }
    return (shard + 1) % routes.size();
  }

  private void onRedirect(NodeLink sender, Request request, Redirect redirect, long nowNs) {
    if (!request.recordAnswer(redirect.requestId(), !redirect.hasOutcome())) {
      return;
    }
    request.pinnedNode = ClientActor.ANY_NODE;
    NodeLink leader =
        redirect.leaderNode() < 0 ? null : getReplicaLink(request.shard, redirect.leaderNode());
    if (leader != null && !leader.isReady) {
      links.probeLink(leader);
    }
    ShardRoute route = routes.get(request.shard);
    route.acceptRedirect(sender, leader);
    if (route.hasReadyLeader() && request.getAttemptCount() <= MAX_IMMEDIATE_REDIRECTS) {
      sendRequest(request, nowNs);
    } else {
      scheduleRetry(request, route.hasReadyLeader() ? 0 : LEADERLESS_BACKOFF_DOUBLINGS, nowNs);
    }
  }

  private void onRejection(NodeLink sender, Request request, Rejection rejection, long nowNs) {
    ErrorCode code = rejection.code();
    if (!request.recordAnswer(rejection.requestId(), code != ErrorCode.UNKNOWN)) {
      // A group that waited for its whole timeout can be refused between two attempts.
      boolean isLastAnswer =
          request instanceof SubmitRequest
              && !request.mayHaveStarted()
              && code != ErrorCode.NO_QUORUM;
      if (code.isRefusal() && (isLastAnswer || nowNs >= request.getDeadlineNs())) {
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
        && request instanceof PageRequest page
        && page.tryAwaitTransfer(
            sentLink, network.getLastPartialInputNs(sentLink.address), nowNs)) {
      links.probeLink(sentLink);
      requests.setTimer(request, nowNs + ATTEMPT_TIMEOUT_NS);
    } else if (nowNs >= request.getDeadlineNs()) {
      failRequest(request, ErrorCode.NO_QUORUM, describeTimeout(request), nowNs);
    } else if (sentLink == null) {
      sendRequest(request, nowNs);
    } else if (nowNs >= sentLink.trustedUntilNs) {
      routes.get(request.shard).suspectLeader(sentLink);
      links.probeLink(sentLink);
      scheduleRetry(request, nowNs);
    } else if (sentLink.highestAnsweredSequence < request.sequence) {
      // The node is still answering earlier requests, and a retry would lengthen its backlog.
      requests.setTimer(request, nowNs + ATTEMPT_TIMEOUT_NS);
    } else {
      // The attempt was lost, or its group waits in the start queue of a healthy leader.
      scheduleRetry(request, nowNs);
    }
  }

  private String describeTimeout(Request request) {
    if (topology == null) {
      return "no seed answered in time: check that the cluster runs, the endpoints and TLS";
    }
    if (request.lastRejectionDetail != null) {
      return "no result arrived before the timeout; the last error was: "
          + request.lastRejectionDetail;
    }
    return request.mayHaveStarted()
        ? "no result arrived before the timeout"
        : "the shard had no reachable leader before the timeout";
  }

  private void scheduleRetry(Request request, long nowNs) {
    scheduleRetry(request, /* extraDoublings= */ 0, nowNs);
  }

  private void scheduleRetry(Request request, int extraDoublings, long nowNs) {
    request.abandonAttempt();
    requests.setTimer(
        request, nowNs + backoff.computeDelayNs(request.getAttemptCount() + extraDoublings));
  }

  private void enqueueRequest(Request request) {
    request.abandonAttempt();
    requests.setTimer(request, Actor.NO_DEADLINE);
    routes.get(request.shard).queue.add(request);
    schedulePacing();
  }

  private void sendPacedBatch(ShardRoute route, long nowNs) {
    if (route.selectLink(0) == null) {
      return;
    }
    for (int count = 0; count < PACED_BATCH_SIZE && !route.queue.isEmpty(); count++) {
      Request request = route.queue.iterator().next();
      route.queue.remove(request);
      sendRequest(request, nowNs);
    }
    if (!route.queue.isEmpty()) {
      schedulePacing();
    }
  }

  private void failRequest(Request request, ErrorCode code, String detail, long nowNs) {
    if (removeRequest(request)) {
      request.reportFailure(code, detail, nowNs);
    }
  }

  private boolean removeRequest(Request request) {
    if (request.shard != Request.NO_SHARD && request.getSentLink() == null) {
      routes.get(request.shard).queue.remove(request);
    }
    return requests.removeRequest(request);
  }

  private NodeLink getReplicaLink(int shard, int node) {
    return links.getLink(Objects.requireNonNull(topology).getReplicaAddress(shard, node));
  }
}
