package io.leglock.certifier;

import static io.leglock.certifier.CheckFailure.requireTrue;
import static io.leglock.certifier.ScriptedCluster.BOTH_VENUES;
import static io.leglock.certifier.ScriptedCluster.ONE_VENUE;
import static io.leglock.certifier.ScriptedCluster.SHARD;
import static io.leglock.certifier.ScriptedCluster.SHORT_TTL_MS;
import static io.leglock.certifier.ScriptedCluster.requireUndecided;

import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.commit.IntentReport;
import io.leglock.protocol.message.commit.IntentRequest;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.paxos.Ballot;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** What a venue does after the TTL of a lock has ended. */
final class BallotChecks {
  private BallotChecks() {}

  static List<Check> listChecks() {
    return List.of(
        new Check(
            "ttl",
            "V2",
            "The end of a TTL starts an inquiry and releases nothing",
            BallotChecks::checkTtl),
        new Check(
            "no-coordinator",
            "V4 P3",
            "With the coordinator down, a ballot among the venues ends the lock",
            BallotChecks::checkNoCoordinator),
        new Check(
            "accepted-value",
            "V4",
            "A ballot proposes the shard's COMMIT decision",
            BallotChecks::checkAcceptedValue),
        new Check(
            "abort-intent",
            "V14",
            "A sole venue ignores CONFIRM after its intent, and releases once its witness has it",
            BallotChecks::checkAbortIntent));
  }

  private static void checkTtl(ScriptedCluster cluster) {
    long sequence = cluster.lockGroup(SHORT_TTL_MS, BOTH_VENUES);
    cluster.sendOnlyHeartbeats(ScriptedCluster.OVERDUE_WAIT_MS);
    requireUndecided(cluster.probeGroup(sequence));
    cluster.shard.awaitMessage(Inquiry.class, sequence);
    cluster.releaseGroup(sequence);
  }

  private static void checkNoCoordinator(ScriptedCluster cluster) {
    long sequence = cluster.lockGroup(SHORT_TTL_MS, BOTH_VENUES);
    cluster.shard.close();
    answerBallot(cluster, cluster.peer, cluster.peer::sendMessage, sequence, Acceptor.INITIAL);
    cluster.connectNodes();
    cluster.awaitAccepting();
  }

  private static void checkAcceptedValue(ScriptedCluster cluster) {
    long sequence = cluster.lockGroup(SHORT_TTL_MS, BOTH_VENUES);
    answerBallot(cluster, cluster.shard, cluster::sendAsShard, sequence, Acceptor.COMMIT_DECIDED);
  }

  /** Has {@code node} complete the venue's quorum, as an acceptor that starts in {@code state}. */
  private static void answerBallot(
      ScriptedCluster cluster,
      ScriptedNode node,
      Consumer<GroupMessage> sender,
      long sequence,
      Acceptor state) {
    Verdict expected = Objects.requireNonNullElse(state.acceptedValue(), Verdict.ABORT);
    Ballot ballot;
    do {
      ballot = node.awaitMessage(Prepare.class, sequence).ballot();
      sender.accept(new BallotReply(SHARD, sequence, state.promise(ballot), false));
    } while (ballot.equals(Ballot.ZERO));
    Accept accept = node.awaitMessage(Accept.class, sequence);
    requireTrue(accept.value() == expected, "a proposal of " + expected, accept);
    requireUndecided(cluster.probeGroup(sequence));
    sender.accept(new BallotReply(SHARD, sequence, state.accept(ballot, expected), false));
    cluster.awaitVerdict(expected, sequence);
  }

  private static void checkAbortIntent(ScriptedCluster cluster) {
    long sequence = cluster.lockGroup(SHORT_TTL_MS, ONE_VENUE);
    IntentRequest request = cluster.peer.awaitMessage(IntentRequest.class, sequence);
    requireTrue(request.hasAbortIntent(), "an abort intent", request);
    requireUndecided(cluster.requestConfirm(sequence));
    cluster.peer.sendMessage(new IntentReport(SHARD, sequence, true));
    cluster.awaitVerdict(Verdict.ABORT, sequence);
  }
}
