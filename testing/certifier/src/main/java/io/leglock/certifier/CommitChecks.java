package io.leglock.certifier;

import static io.leglock.certifier.CheckFailure.requireTrue;
import static io.leglock.certifier.ScriptedCluster.PEER_BALLOT;
import static io.leglock.certifier.ScriptedCluster.SHARD;
import static io.leglock.certifier.ScriptedCluster.requireUndecided;
import static io.leglock.certifier.ScriptedCluster.requireVerdict;

import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.protocol.paxos.Ballot;
import io.leglock.transport.ActorHost;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The normal path, with duplicated, reordered and stale messages. */
final class CommitChecks {
  private CommitChecks() {}

  static List<Check> listChecks() {
    return List.of(
        new Check(
            "commit",
            "V3",
            "CONFIRM executes a lock, and RELEASE ends one",
            CommitChecks::checkCommit),
        new Check(
            "duplicates",
            "V5 V10",
            "A repeated message gets the same answer and changes nothing",
            CommitChecks::checkDuplicates),
        new Check(
            "lease",
            "V16",
            "A vote reports no lock start later than the true one, on the clock of its RESERVE",
            CommitChecks::checkLease),
        new Check(
            "reordering",
            "V5",
            "A RESERVE that arrives after its RELEASE is refused",
            CommitChecks::checkReordering),
        new Check(
            "late-reserve",
            "V5",
            "A RESERVE that arrives after a peer's PREPARE is refused",
            CommitChecks::checkLateReserve),
        new Check(
            "fenced-confirm",
            "V3",
            "After a promise, CONFIRM and lower ballots have no effect",
            CommitChecks::checkFencedConfirm),
        new Check(
            "watermark",
            "V7 V10",
            "Below the watermark the answer is FORGOTTEN, or a true ABORT",
            CommitChecks::checkWatermark),
        new Check(
            "stale-term",
            "V13",
            "An earlier leader is ignored, but its logon is answered",
            CommitChecks::checkStaleTerm),
        new Check(
            "throttle",
            "-",
            "A session admits the window limit that its logon reply states",
            CommitChecks::checkThrottle));
  }

  private static void checkCommit(ScriptedCluster cluster) {
    Resolved resolved = requireVerdict(Verdict.COMMIT, cluster.requestConfirm(cluster.lockGroup()));
    requireTrue(resolved.epoch() == cluster.getTerm(), "epoch " + cluster.getTerm(), resolved);
    cluster.releaseGroup(cluster.lockGroup());
  }

  private static void checkDuplicates(ScriptedCluster cluster) {
    Reserve reserve = cluster.createReserve();
    Execution first = cluster.requireYesVote(reserve);
    requireUndecided(cluster.requestPromise(reserve.sequence(), PEER_BALLOT));
    Execution second = cluster.requireYesVote(reserve);
    requireTrue(second.equals(first), "the first vote's fills " + first.fills(), second.fills());
    BallotReply state = requireUndecided(cluster.probeGroup(reserve.sequence()));
    requireTrue(state.acceptor().promised().equals(PEER_BALLOT), "the first lock's promise", state);
    for (GroupMessage message :
        List.of(first, first, new Confirm(SHARD, reserve.sequence()), reserve)) {
      requireVerdict(Verdict.COMMIT, cluster.requestAsShard(message));
    }
  }

  private static void checkLease(ScriptedCluster cluster) {
    Reserve reserve = cluster.createReserve();
    long lockedNs = requireLockStart(cluster, reserve, ActorHost::getNowNs);
    cluster.sendOnlyHeartbeats(100);
    requireLockStart(
        cluster, copyReserve(reserve, ActorHost.getNowNs(), reserve.clockId()), () -> lockedNs);
    cluster.releaseGroup(reserve.sequence());

    LongSupplier otherClockNs = () -> ActorHost.getNowNs() - TimeUnit.MINUTES.toNanos(1);
    Reserve other =
        copyReserve(cluster.createReserve(), otherClockNs.getAsLong(), reserve.clockId() + 1);
    requireLockStart(cluster, other, otherClockNs);
    cluster.releaseGroup(other.sequence());
  }

  /** Returns the value of {@code maxStartNs} after the vote. */
  private static long requireLockStart(
      ScriptedCluster cluster, Reserve reserve, LongSupplier maxStartNs) {
    GroupMessage answer = cluster.requestAsShard(reserve);
    long limitNs = maxStartNs.getAsLong();
    ScriptedCluster.requireFills(reserve, answer);
    requireTrue(
        ((Vote) answer).lockStartNs() <= limitNs, "a lockStartNs of at most " + limitNs, answer);
    return limitNs;
  }

  private static Reserve copyReserve(Reserve source, long earliestArrivalNs, long clockId) {
    return new Reserve(
        SHARD,
        source.sequence(),
        source.order(),
        source.ttlMs(),
        earliestArrivalNs,
        source.leaseLeftMs(),
        source.venues(),
        clockId);
  }

  private static void checkReordering(ScriptedCluster cluster) {
    Reserve reserve = cluster.createReserve();
    cluster.releaseGroup(reserve.sequence());
    cluster.requireNoYesVote(reserve);
    cluster.releaseGroup(reserve.sequence());
  }

  private static void checkLateReserve(ScriptedCluster cluster) {
    Reserve reserve = cluster.createReserve();
    requireVerdict(Verdict.ABORT, cluster.requestPromise(reserve.sequence(), PEER_BALLOT));
    cluster.requireNoYesVote(reserve);
  }

  private static void checkFencedConfirm(ScriptedCluster cluster) {
    long sequence = cluster.lockGroup();
    requireUndecided(cluster.requestPromise(sequence, PEER_BALLOT));
    requireUndecided(cluster.requestConfirm(sequence));
    Accept lower = new Accept(SHARD, sequence, new Ballot(1, 1, 1), Verdict.COMMIT);
    BallotReply state = requireUndecided(cluster.peer.requestAnswer(lower, sequence));
    requireTrue(state.acceptor().acceptedValue() == null, "no accepted value", state);
    cluster.peer.sendMessage(new Resolved(SHARD, sequence, Verdict.ABORT, 0));
    cluster.awaitVerdict(Verdict.ABORT, sequence);
  }

  private static void checkWatermark(ScriptedCluster cluster) {
    long openSequence = cluster.lockGroup();
    Reserve reserve = cluster.createReserve();
    long sequence = cluster.requireYesVote(reserve).sequence();
    requireVerdict(Verdict.COMMIT, cluster.requestConfirm(sequence));
    cluster.setWatermark(sequence + 1);
    cluster.shard.awaitMessage(
        LogonReply.class,
        reply -> reply.progress().watermark() > sequence,
        "a logon reply with the new watermark");
    GroupMessage abortAnswer = cluster.probeGroup(openSequence);
    if (!(abortAnswer instanceof Forgotten)) {
      requireVerdict(Verdict.ABORT, abortAnswer);
    }
    for (GroupMessage answer :
        List.of(cluster.probeGroup(sequence), cluster.requestAsShard(reserve))) {
      requireTrue(answer instanceof Forgotten, "FORGOTTEN", answer);
    }
  }

  private static void checkStaleTerm(ScriptedCluster cluster) {
    long sequence = cluster.lockGroup();
    int term = cluster.startNextTerm();
    cluster.sendLogon(term, 0);
    LogonReply reply = cluster.sendLogon(term - 1, 0);
    requireTrue(
        reply.term() == term && reply.progress().nextSequence() > sequence,
        "term " + term + " and a nextSequence above " + sequence,
        reply);
    cluster.shard.sendMessage(new SessionMessage(term - 1, 0, new Release(SHARD, sequence)));
    cluster.sendOnlyHeartbeats(300);
    requireVerdict(Verdict.COMMIT, cluster.requestConfirm(sequence));
  }

  private static void checkThrottle(ScriptedCluster cluster) {
    cluster.sendOnlyHeartbeats(300);
    int windowLimit = cluster.awaitLogonReply().windowLimit();
    List<Long> sequences =
        Stream.generate(cluster::allocateSequence).limit(Math.min(windowLimit, 2_000)).toList();
    sequences.forEach(sequence -> cluster.sendAsShard(new Release(SHARD, sequence)));
    for (long sequence : sequences) {
      requireVerdict(Verdict.ABORT, cluster.shard.awaitMessage(GroupMessage.class, sequence));
    }
    // The next check needs an empty window.
    cluster.sendOnlyHeartbeats(300);
  }
}
