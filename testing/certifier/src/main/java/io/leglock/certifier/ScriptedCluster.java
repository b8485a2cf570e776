package io.leglock.certifier;

import static io.leglock.certifier.CheckFailure.requireTrue;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.PeerHeartbeat;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.protocol.paxos.Ballot;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.transport.ActorHost;
import io.leglock.transport.HostSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Plays the only shard and the only peer of the venue under test. The peer is also its witness. */
final class ScriptedCluster implements AutoCloseable {
  static final int SHARD = 0;
  static final List<Integer> BOTH_VENUES = List.of(0, 1);
  static final List<Integer> ONE_VENUE = List.of(0);

  /** No check lasts this long, so its result does not depend on the venue's speed. */
  static final int LONG_TTL_MS = Reserve.MAX_TTL_MS;

  static final int SHORT_TTL_MS = 50;

  /** Longer than the {@link #SHORT_TTL_MS} + 2 s after which a lock is overdue. */
  static final int OVERDUE_WAIT_MS = 3_000;

  static final Ballot PEER_BALLOT = new Ballot(5, 1, 1);

  private static final int MAX_PROBE_COUNT = 40;

  final ScriptedNode shard;
  final ScriptedNode peer;

  private final VenueProcess venue;
  private final AtomicInteger term = new AtomicInteger(1);
  private volatile long watermark;
  private long nextSequence;

  ScriptedCluster(ClusterDirectory directory, VenueProcess venue, Duration timeout) {
    this.venue = venue;
    shard =
        new ScriptedNode(
            createSettings(directory, Address.ofCoordinator(0, 0), "C0"),
            directory.readConfig(),
            venue,
            timeout,
            nowNs -> createLogon(term.get(), watermark, nowNs));
    peer =
        new ScriptedNode(
            createSettings(directory, Address.ofVenue(1), "V01"),
            directory.readConfig(),
            venue,
            timeout,
            nowNs -> new PeerHeartbeat(nowNs, false, 500));
  }

  private static HostSettings createSettings(
      ClusterDirectory directory, Address self, String name) {
    ClusterConfig config = directory.readConfig();
    return HostSettings.forNode(config.clusterId(), self, config.toTopology())
        .withTls(directory.loadNodeTls(name));
  }

  /** Kills and starts the venue in a new term, and returns its unanswered replay request. */
  ReplayRequest restartVenue(boolean eraseDisk) {
    venue.killProcess();
    close();
    if (eraseDisk) {
      venue.eraseDisk();
    }
    term.incrementAndGet();
    venue.startProcess();
    connectNodes();
    return shard.awaitMessage(ReplayRequest.class, request -> true, "a replay request");
  }

  /** Starts the nodes that are down, and waits until the venue answers both. */
  void connectNodes() {
    shard.startNode();
    peer.startNode();
    awaitLogonReply();
    awaitHeartbeatEcho();
  }

  private void awaitHeartbeatEcho() {
    long startNs = ActorHost.getNowNs();
    peer.awaitMessage(
        PeerHeartbeat.class,
        echo -> echo.isReply() && echo.sentNs() > startNs,
        "the echo of a peer heartbeat");
  }

  /** Returns the reply to a logon that is sent after this call begins. */
  LogonReply awaitLogonReply() {
    long startNs = ActorHost.getNowNs();
    return shard.awaitMessage(
        LogonReply.class, reply -> reply.logonSentNs() > startNs, "a logon reply");
  }

  /**
   * Sends nothing but heartbeats for {@code durationMs}, during which the venue must answer them.
   */
  void sendOnlyHeartbeats(long durationMs) {
    long endNs = ActorHost.getNowNs() + TimeUnit.MILLISECONDS.toNanos(durationMs);
    while (ActorHost.getNowNs() < endNs) {
      awaitLogonReply();
    }
  }

  LogonReply sendLogon(int logonTerm, long logonWatermark) {
    Logon logon = createLogon(logonTerm, logonWatermark, ActorHost.getNowNs());
    shard.sendMessage(logon);
    return shard.awaitMessage(
        LogonReply.class, reply -> reply.logonSentNs() == logon.sentNs(), "a reply to " + logon);
  }

  void sendReplayPage(long incarnation, Execution... executions) {
    shard.sendMessage(
        new ReplayPage(
            SHARD,
            incarnation,
            ReplayRequest.FIRST_PAGE,
            0,
            0,
            nextSequence,
            getTerm(),
            List.of(executions),
            List.of()));
  }

  void completeReplay(ReplayRequest request, Execution... executions) {
    sendReplayPage(request.incarnation(), executions);
    awaitAccepting();
  }

  void awaitAccepting() {
    shard.awaitMessage(
        LogonReply.class, LogonReply::accepting, "a logon reply with accepting=true");
  }

  /** The term also serves as the epoch. */
  int getTerm() {
    return term.get();
  }

  int startNextTerm() {
    return term.incrementAndGet();
  }

  void setWatermark(long newWatermark) {
    watermark = newWatermark;
  }

  long allocateSequence() {
    return nextSequence++;
  }

  Reserve createReserve() {
    return createReserve(TestSymbol.NUMBERED.createLeg(Side.BUY, 1));
  }

  Reserve createReserve(Leg... legs) {
    return createReserve(LONG_TTL_MS, BOTH_VENUES, legs);
  }

  /** In a group with the peer, the peer has leg 0, so no leg's index equals its list index. */
  Reserve createReserve(int ttlMs, List<Integer> venues, Leg... legs) {
    long sequence = allocateSequence();
    VenueOrder order =
        new VenueOrder(
            new GroupId(0, "certify-" + sequence),
            IntStream.range(0, legs.length)
                .mapToObj(index -> new IndexedLeg(index + venues.size() - 1, legs[index]))
                .toList());

    return new Reserve(SHARD, sequence, order, ttlMs, ActorHost.getNowNs(), ttlMs, venues);
  }

  long lockGroup() {
    return lockGroup(LONG_TTL_MS, BOTH_VENUES);
  }

  long lockGroup(int ttlMs, List<Integer> venues) {
    Leg leg = TestSymbol.NUMBERED.createLeg(Side.BUY, 1);
    return requireYesVote(createReserve(ttlMs, venues, leg, leg)).sequence();
  }

  /** Sends {@code reserve}, and returns the execution that its fills would give. */
  Execution requireYesVote(Reserve reserve) {
    List<Fill> fills = requireFills(reserve, requestAsShard(reserve));
    return new Execution(SHARD, reserve.sequence(), reserve.order(), fills);
  }

  /** Returns the fills of {@code answer}, which must be a valid yes vote on {@code reserve}. */
  static List<Fill> requireFills(Reserve reserve, GroupMessage answer) {
    requireTrue(isYesVote(answer), "a yes vote for " + reserve.order().legs(), answer);
    List<Fill> fills = ((Vote) answer).fills();
    List<Integer> legIndexes = reserve.order().legs().stream().map(IndexedLeg::index).toList();
    requireTrue(
        fills.stream()
            .allMatch(fill -> fill.quantity() > 0 && legIndexes.contains(fill.legIndex())),
        "fills with a positive quantity and a legIndex in " + legIndexes,
        fills);
    for (IndexedLeg leg : reserve.order().legs()) {
      List<Fill> legFills = fills.stream().filter(fill -> fill.legIndex() == leg.index()).toList();
      requireTrue(
          legFills.stream().mapToLong(Fill::quantity).sum() == leg.leg().quantity()
              && legFills.stream().allMatch(fill -> isWithinLimit(fill, leg.leg())),
          "fills that cover " + leg + " within its limit",
          fills);
    }
    return fills;
  }

  private static boolean isWithinLimit(Fill fill, Leg leg) {
    return leg.side() == Side.BUY
        ? fill.priceTicks() <= leg.limitTicks()
        : fill.priceTicks() >= leg.limitTicks();
  }

  void requireNoYesVote(Reserve reserve) {
    GroupMessage answer = requestAsShard(reserve);
    requireTrue(!isYesVote(answer), "a refusal of RESERVE", answer);
  }

  static boolean isYesVote(GroupMessage answer) {
    return answer instanceof Vote vote && vote.refusal() == null;
  }

  void sendAsShard(GroupMessage body) {
    shard.sendMessage(new SessionMessage(getTerm(), 0, body));
  }

  GroupMessage requestAsShard(GroupMessage body) {
    return shard.requestAnswer(new SessionMessage(getTerm(), 0, body), body.sequence());
  }

  GroupMessage requestConfirm(long sequence) {
    return requestAsShard(new Confirm(SHARD, sequence));
  }

  GroupMessage requestPromise(long sequence, Ballot ballot) {
    return peer.requestAnswer(new Prepare(SHARD, sequence, ballot), sequence);
  }

  void releaseGroup(long sequence) {
    requireVerdict(Verdict.ABORT, requestAsShard(new Release(SHARD, sequence)));
  }

  /** Reads the group's state with a quorum probe, which changes no promise. */
  GroupMessage probeGroup(long sequence) {
    return requestPromise(sequence, Ballot.ZERO);
  }

  static BallotReply requireUndecided(GroupMessage answer) {
    requireTrue(answer instanceof BallotReply, "the group to have no outcome yet", answer);
    return (BallotReply) answer;
  }

  static Resolved requireVerdict(Verdict expected, GroupMessage answer) {
    requireTrue(
        answer instanceof Resolved resolved && resolved.verdict() == expected,
        "the outcome " + expected,
        answer);
    return (Resolved) answer;
  }

  /**
   * Probes until the group has an outcome, because a probe can overtake the message that ends it.
   */
  void awaitVerdict(Verdict expected, long sequence) {
    GroupMessage answer = probeGroup(sequence);
    for (int count = 0; count < MAX_PROBE_COUNT && answer instanceof BallotReply; count++) {
      awaitHeartbeatEcho(); // The shard may be down.
      answer = probeGroup(sequence);
    }
    requireVerdict(expected, answer);
  }

  private static Logon createLogon(int term, long watermark, long nowNs) {
    return new Logon(SHARD, term, term, watermark, List.of(), List.of(), List.of(0), nowNs);
  }

  @Override
  public void close() {
    shard.close();
    peer.close();
  }
}
