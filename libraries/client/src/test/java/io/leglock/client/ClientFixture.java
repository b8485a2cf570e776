package io.leglock.client;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.protocol.message.path.TunnelRequest;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;

/** Drives a {@link ClientActor} in virtual time, against three nodes that answer only Hello. */
final class ClientFixture {
  static final long MILLISECOND_NS = 1_000_000;
  static final Catalog CATALOG = new Catalog(2, 10, 10);
  static final Outcome COMMIT =
      Outcome.ofCommit(List.of(new Fill(0, 10, 100), new Fill(1, 10, 100)));

  record Attempt(int node, ClientRequest request) {}

  final ArrayDeque<Attempt> attempts = new ArrayDeque<>();
  final List<GroupResult> results = new ArrayList<>();
  final Set<Integer> silentNodes = new HashSet<>();
  final Set<Integer> contactedNodes = new HashSet<>();
  final ClientActor client;

  Topology topology = createTopology(1, List.of(0, 1, 2));
  long nowNs = 5_000 * MILLISECOND_NS;
  long nodeOffsetNs = 900_000 * MILLISECOND_NS;
  boolean isTokenValid = true;

  /** Until this time, parts of a frame arrive on every link. */
  long partialInputEndNs;

  /** How long the next Welcome waits in the client's socket, as in a pause of the client. */
  long nextWelcomeDelayMs;

  private final ArrayDeque<Attempt> hellos = new ArrayDeque<>();

  ClientFixture(ClientSettings settings) {
    this(settings, List.of(Address.ofCoordinator(0, 0)));
  }

  ClientFixture(ClientSettings settings, List<Address> seeds) {
    Network network =
        new Network() {
          @Override
          public void send(Address receiver, Message message) {
            // A silent node does not answer through another replica either.
            if (!(message instanceof TunnelRequest)) {
              (message instanceof Hello ? hellos : attempts)
                  .add(new Attempt(receiver.index(), (ClientRequest) message));
            }
          }

          @Override
          public long getLastPartialInputNs(Address sender) {
            return Math.min(nowNs, partialInputEndNs);
          }
        };
    client =
        ClientActor.createForShards(
            seeds, settings, network, unused -> {}, new Random(1), new Metrics());
  }

  static Topology createTopology(long version, List<Integer> nodes) {
    return new Topology(
        version,
        CATALOG,
        1,
        Collections.nCopies(4, new Endpoint("unused", 1)),
        List.of(),
        List.of(new ShardPlacement(nodes, nodes)));
  }

  static Group createGroup(String id) {
    return Group.of(
        "A0001", id, List.of(new Leg(0, 1, Side.BUY, 10, 100), new Leg(1, 2, Side.SELL, 10, 100)));
  }

  void submitGroup(Group group) {
    client.submit(group, 1_000 * MILLISECOND_NS, (result, unused) -> results.add(result), nowNs);
  }

  void queryStatus(Group group, int node) {
    client.queryStatus(group.id(), node, (result, unused) -> results.add(result), nowNs);
  }

  /** Polls only at the deadlines that the actor returns, so a missing timer fails a test. */
  void advanceTime(long durationMs) {
    long endNs = nowNs + durationMs * MILLISECOND_NS;
    for (long deadlineNs = nowNs; deadlineNs <= endNs; deadlineNs = pollClient()) {
      nowNs = Math.max(nowNs, deadlineNs);
    }
    nowNs = Math.max(nowNs, endNs);
  }

  Attempt waitForAttempt() {
    for (int elapsedMs = 0; attempts.isEmpty() && elapsedMs < 3_000; elapsedMs++) {
      advanceTime(1);
    }
    return attempts.remove();
  }

  void deliverMessage(int node, Message message) {
    client.onMessage(Address.ofCoordinator(node, 0), message, nowNs);
  }

  void answerAttempt(Attempt attempt, LongFunction<ClientReply> replyFactory) {
    deliverMessage(attempt.node(), replyFactory.apply(attempt.request().requestId()));
  }

  void rejectAttempt(Attempt attempt, ErrorCode code) {
    answerAttempt(attempt, id -> new Rejection(id, code, "detail"));
  }

  void redirectAttempt(Attempt attempt, int leaderNode) {
    answerAttempt(attempt, id -> new Redirect(id, 0, leaderNode));
  }

  void commitAttempt(Attempt attempt) {
    answerAttempt(attempt, id -> new SubmitReply(id, createOutcome(attempt)));
  }

  /** Returns the outcome of a group that {@code attempt} began. */
  static Outcome createOutcome(Attempt attempt) {
    return COMMIT.withProvenance(new Provenance(1, ((Submit) attempt.request()).submitter()));
  }

  void disconnectNode(int node) {
    client.onDisconnect(Address.ofCoordinator(node, 0), nowNs);
  }

  List<GroupStatus> listStatuses() {
    return results.stream().map(GroupResult::status).toList();
  }

  private long pollClient() {
    long deadlineNs = client.poll(nowNs);
    for (Attempt hello = hellos.poll(); hello != null; hello = hellos.poll()) {
      contactedNodes.add(hello.node());
      if (!silentNodes.contains(hello.node())) {
        long nodeNs = nowNs + nodeOffsetNs;
        nowNs += nextWelcomeDelayMs * MILLISECOND_NS;
        nextWelcomeDelayMs = 0;
        answerAttempt(
            hello,
            id ->
                isTokenValid
                    ? new Welcome(id, nodeNs, topology)
                    : new Rejection(id, ErrorCode.UNAUTHENTICATED, "the token is unknown"));
        deadlineNs = nowNs;
      }
    }
    return deadlineNs;
  }
}
