package io.leglock.certifier;

import static io.leglock.certifier.CheckFailure.requireTrue;
import static io.leglock.certifier.ScriptedCluster.BOTH_VENUES;
import static io.leglock.certifier.ScriptedCluster.LONG_TTL_MS;
import static io.leglock.certifier.ScriptedCluster.ONE_VENUE;
import static io.leglock.certifier.ScriptedCluster.PEER_BALLOT;
import static io.leglock.certifier.ScriptedCluster.SHARD;
import static io.leglock.certifier.ScriptedCluster.SHORT_TTL_MS;
import static io.leglock.certifier.ScriptedCluster.requireUndecided;
import static io.leglock.certifier.ScriptedCluster.requireVerdict;

import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.IntentReport;
import io.leglock.protocol.message.commit.IntentRequest;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.paxos.Ballot;
import java.util.List;

/** What a venue does after SIGKILL, on its own disk or an empty one. */
final class RestartChecks {
  private RestartChecks() {}

  static List<Check> listChecks() {
    return List.of(
        new Check(
            "restart",
            "V1",
            "Locks, promises, outcomes and tombstones survive SIGKILL",
            RestartChecks::checkRestart),
        new Check(
            "restart-boundary",
            "V6",
            "For an earlier group there is no vote, no tombstone and no execution on CONFIRM",
            RestartChecks::checkRestartBoundary),
        new Check(
            "replay",
            "V7 V12",
            "Nothing is released before the replay that this process requested",
            RestartChecks::checkReplay),
        new Check(
            "empty-disk",
            "V9 V11",
            "After a disk loss, trades are restored from their fills and no ballot is reused",
            RestartChecks::checkEmptyDisk),
        new Check(
            "witness",
            "V15",
            "A peer's abort intent survives SIGKILL",
            RestartChecks::checkWitness),
        new Check(
            "sole-venue-restart",
            "V8 V14",
            "A restarted sole venue declares no intent, and reports its witness's answer",
            RestartChecks::checkSoleVenueRestart));
  }

  private static void checkRestart(ScriptedCluster cluster) {
    long executedSequence = cluster.lockGroup();
    requireVerdict(Verdict.COMMIT, cluster.requestConfirm(executedSequence));
    long abortedSequence = cluster.allocateSequence();
    cluster.releaseGroup(abortedSequence);
    long openSequence = cluster.lockGroup();
    requireUndecided(cluster.requestPromise(openSequence, PEER_BALLOT));

    cluster.completeReplay(cluster.restartVenue(/* eraseDisk= */ false));

    requireVerdict(Verdict.COMMIT, cluster.probeGroup(executedSequence));
    requireVerdict(Verdict.ABORT, cluster.probeGroup(abortedSequence));
    BallotReply state = requireUndecided(cluster.probeGroup(openSequence));
    requireTrue(
        state.acceptor().promised().compareTo(PEER_BALLOT) >= 0,
        "a promise of at least " + PEER_BALLOT,
        state);
    cluster.releaseGroup(openSequence);
  }

  private static void checkRestartBoundary(ScriptedCluster cluster) {
    long sequence = cluster.lockGroup();
    Reserve delayed = cluster.createReserve();

    cluster.completeReplay(cluster.restartVenue(/* eraseDisk= */ false));

    cluster.requireNoYesVote(delayed);
    for (GroupMessage answer :
        List.of(
            cluster.requestConfirm(sequence),
            cluster.requestPromise(delayed.sequence(), PEER_BALLOT))) {
      requireTrue(requireUndecided(answer).restarted(), "restarted=true", answer);
    }
    cluster.sendAsShard(new Resolved(SHARD, sequence, Verdict.COMMIT, 0));
    cluster.awaitVerdict(Verdict.COMMIT, sequence);
  }

  private static void checkReplay(ScriptedCluster cluster) {
    Execution execution = cluster.requireYesVote(cluster.createReserve());
    long sequence = execution.sequence();

    ReplayRequest request = cluster.restartVenue(/* eraseDisk= */ false);
    cluster.sendReplayPage(request.incarnation() ^ 1);
    cluster.sendAsShard(new Forgotten(SHARD, sequence));
    cluster.sendLogon(cluster.getTerm(), sequence + 1);
    cluster.sendOnlyHeartbeats(300);

    LogonReply reply = cluster.awaitLogonReply();
    requireTrue(!reply.accepting(), "accepting=false before the replay", reply);
    cluster.completeReplay(request, execution);
    requireVerdict(Verdict.COMMIT, cluster.probeGroup(sequence));
  }

  private static void checkEmptyDisk(ScriptedCluster cluster) {
    Ballot earlierBallot = observeFirstBallot(cluster);
    Execution replayed = cluster.requireYesVote(cluster.createReserve());
    Execution resent = cluster.requireYesVote(cluster.createReserve());

    cluster.completeReplay(cluster.restartVenue(/* eraseDisk= */ true), replayed);

    requireVerdict(Verdict.COMMIT, cluster.probeGroup(replayed.sequence()));
    cluster.peer.sendMessage(new Resolved(SHARD, resent.sequence(), Verdict.COMMIT, 0));
    cluster.sendOnlyHeartbeats(300);
    requireUndecided(cluster.requestConfirm(resent.sequence()));
    requireVerdict(Verdict.COMMIT, cluster.requestAsShard(resent));
    Ballot ballot = observeFirstBallot(cluster);
    requireTrue(
        ballot.incarnation() != earlierBallot.incarnation(),
        "a ballot of a new incarnation",
        ballot);
  }

  private static Ballot observeFirstBallot(ScriptedCluster cluster) {
    long sequence = cluster.lockGroup(SHORT_TTL_MS, BOTH_VENUES);
    Ballot ballot = cluster.peer.awaitMessage(Prepare.class, sequence).ballot();
    cluster.releaseGroup(sequence);
    return ballot;
  }

  private static void checkWitness(ScriptedCluster cluster) {
    long sequence = cluster.allocateSequence();
    requireIntent(cluster, new IntentRequest(SHARD, sequence, false), false);
    requireIntent(cluster, new IntentRequest(SHARD, sequence, true), true);
    cluster.completeReplay(cluster.restartVenue(/* eraseDisk= */ false));
    requireIntent(cluster, new IntentRequest(SHARD, sequence, false), true);
  }

  private static void requireIntent(
      ScriptedCluster cluster, IntentRequest request, boolean expected) {
    cluster.peer.sendMessage(request);
    IntentReport report = cluster.peer.awaitMessage(IntentReport.class, request.sequence());
    requireTrue(report.hasAbortIntent() == expected, "hasAbortIntent=" + expected, report);
  }

  private static void checkSoleVenueRestart(ScriptedCluster cluster) {
    long sequence = cluster.lockGroup(LONG_TTL_MS, ONE_VENUE);

    cluster.completeReplay(cluster.restartVenue(/* eraseDisk= */ false));

    IntentRequest request = cluster.peer.awaitMessage(IntentRequest.class, sequence);
    requireTrue(!request.hasAbortIntent(), "a query without an abort intent", request);
    cluster.peer.sendMessage(new IntentReport(SHARD, sequence, true));
    IntentReport report = cluster.shard.awaitMessage(IntentReport.class, sequence);
    requireTrue(report.hasAbortIntent(), "the witness's abort intent", report);
    requireUndecided(cluster.probeGroup(sequence));
    cluster.releaseGroup(sequence);
  }
}
