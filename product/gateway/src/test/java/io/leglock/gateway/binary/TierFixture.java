package io.leglock.gateway.binary;

import io.leglock.client.ClientActor;
import io.leglock.client.ClientSettings;
import io.leglock.client.GroupResult;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.ConnectionRefusal;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.actor.WireDelivery;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.ForwardedRequest;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Real clients and gateways in virtual time, before one scripted lane. Gateway 0 is the node's
 * embedded one, and the seed. Every process has its own clock.
 */
final class TierFixture {
  static final long MILLISECOND_NS = 1_000_000;
  static final int GATEWAY_COUNT = 5;
  static final Outcome ABORT = Outcome.ofAbort(new AbortReason(AbortCode.NO_LIQUIDITY, 0, 0));
  static final AccessPolicy POLICY =
      new AccessPolicy(
          Map.of(
              AccessPolicy.hashToken("trader"),
              new Grant("desk", List.of(new AccountRange(1, 1)), false),
              AccessPolicy.hashToken("admin"),
              new Grant("operator", List.of(AccountRange.ALL), true)),
          List.of());

  /** A request, and when it reached the lane. */
  record Arrival(int gateway, ClientRequest request, long laneNs) {}

  private record Event(long timeNs, long sequence, Runnable action) {}

  final List<Peer> gateways = new ArrayList<>();
  final List<Arrival> arrivals = new ArrayList<>();

  /** The tokens of the submissions that had an envelope, which {@code arrivals} omits. */
  final List<String> submitTokens = new ArrayList<>();

  final Peer lane = new Peer(Address.ofCoordinator(0, 0));

  /** Returns the lane's reply, or null for none. */
  Function<ClientRequest, ClientReply> responder =
      request -> new SubmitReply(request.requestId(), ABORT);

  boolean answersHello = true;
  long nowNs;
  private final Map<Address, Peer> processes = new HashMap<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::timeNs).thenComparing(Event::sequence));
  private final WireDelivery wire = new WireDelivery();
  private long eventCount;
  private long topologyVersion;
  private int clientCount;
  private long processCount;

  TierFixture(Integer... listedGateways) {
    lane.actor = new ScriptedLane();
    processes.put(lane.address, lane);
    Topology topology = createTopology(listedGateways);
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      Peer gateway = new Peer(toAddress(index));
      gateway.actor =
          new GatewayActor(
              "service", topology, POLICY, gateway, unused -> {}, new Random(index), new Metrics());
      gateways.add(gateway);
      processes.put(gateway.address, gateway);
      gateway.schedulePoll(0);
    }
    advanceTime(10);
  }

  static Group createGroup(String account, String id) {
    return Group.of(
        account, id, List.of(new Leg(0, 1, Side.BUY, 10, 100), new Leg(1, 2, Side.SELL, 10, 100)));
  }

  Client addClient(String token) {
    return new Client(token);
  }

  List<Client> addConnectedClients(int count) {
    List<Client> clients = IntStream.range(0, count).mapToObj(n -> addClient("trader")).toList();
    advanceTime(1_000);
    return clients;
  }

  GatewayActor getGateway(int index) {
    return (GatewayActor) gateways.get(index).actor;
  }

  void updateConfiguration(AccessPolicy policy, Integer... listedGateways) {
    Topology topology = createTopology(listedGateways);
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      getGateway(index).updateConfiguration(topology, policy);
    }
  }

  void advanceTime(long durationMs) {
    long endNs = nowNs + durationMs * MILLISECOND_NS;
    while (!events.isEmpty() && events.peek().timeNs() <= endNs) {
      Event event = events.remove();
      nowNs = event.timeNs();
      event.action().run();
    }
    nowNs = endNs;
  }

  void answerArrival(Arrival arrival, ClientReply reply) {
    lane.send(Address.ofClient(toAddress(arrival.gateway()).index()), reply);
  }

  private Topology createTopology(Integer... listedGateways) {
    return new Topology(
        ++topologyVersion,
        new Catalog(2, 10, 10),
        1,
        List.of(new Endpoint("host", 0)),
        List.of(),
        List.of(new ShardPlacement(List.of(0), List.of(0))),
        List.of(listedGateways).stream().map(index -> new Endpoint("host", index)).toList());
  }

  private static Address toAddress(int gateway) {
    return Address.ofCoordinator(100 + gateway, 0);
  }

  private void schedule(long timeNs, Runnable action) {
    events.add(new Event(Math.max(nowNs, timeNs), eventCount++, action));
  }

  /** An actor with its connections. A dialer is known to its peer as a client of its own index. */
  class Peer implements Network {
    final Address address;
    final Set<Peer> dialedPeers = new HashSet<>();
    Actor actor;
    long oneWayDelayNs = MILLISECOND_NS / 10;
    boolean hasDialBacklog;
    long pauseEndNs;
    int sentCount;
    int submitCount;
    int dialCount;
    ConnectionRefusal refusal;
    private final long clockOffsetNs = ++processCount * 777_000 * MILLISECOND_NS;
    private boolean isDown;
    private long nextPollNs = Actor.NO_DEADLINE;

    Peer(Address address) {
      this.address = address;
    }

    long getClockNs() {
      return nowNs + clockOffsetNs;
    }

    void pauseFor(long durationMs) {
      pauseEndNs = nowNs + durationMs * MILLISECOND_NS;
    }

    void setDown(boolean isStopped) {
      isDown = isStopped;
      if (isStopped) {
        List.copyOf(processes.values()).stream()
            .filter(peer -> peer.dialedPeers.contains(this))
            .sorted(Comparator.comparingInt(peer -> peer.address.index()))
            .forEach(peer -> peer.closeConnection(address));
      } else {
        nextPollNs = Actor.NO_DEADLINE;
        schedulePoll(nowNs);
      }
    }

    @Override
    public boolean hasDialBacklog() {
      return hasDialBacklog;
    }

    @Override
    public void send(Address receiver, Message message) {
      sentCount++;
      submitCount += message.getType() == MessageType.SUBMIT ? 1 : 0;
      boolean isReply = receiver.role() == Address.Role.CLIENT;
      Peer peer = processes.get(Address.ofCoordinator(receiver.index(), 0));
      if (!isReply && dialedPeers.add(peer)) {
        dialCount++;
      }
      if (!isReply && (peer.isDown || peer.refusal != null)) {
        if (peer.refusal != null) {
          runTask(
              nowNs, () -> actor.onConnectionRefused(receiver, peer.refusal, "why", getClockNs()));
        }
        closeConnection(receiver);
        return;
      }
      Message copy = message.toRecord();
      Address sender = isReply ? address : Address.ofClient(address.index());
      peer.runTask(
          nowNs + Math.max(oneWayDelayNs, peer.oneWayDelayNs),
          () -> {
            if (!isReply || peer.dialedPeers.contains(this)) {
              wire.deliverMessage(peer.actor, sender, copy, peer.getClockNs());
            }
          });
    }

    @Override
    public Address getAddress(Endpoint endpoint) {
      return toAddress(endpoint.port());
    }

    @Override
    public void closeConnection(Address peerAddress) {
      Peer peer = processes.get(peerAddress);
      if (dialedPeers.remove(peer)) {
        runTask(nowNs + oneWayDelayNs, () -> actor.onDisconnect(peerAddress, getClockNs()));
        peer.runTask(nowNs, () -> peer.actor.onDisconnect(Address.ofClient(address.index()), 0));
      }
    }

    void runTask(long timeNs, Runnable task) {
      schedule(
          timeNs,
          () -> {
            if (nowNs < pauseEndNs) {
              runTask(pauseEndNs, task);
            } else if (!isDown) {
              task.run();
              schedulePoll(nowNs);
            }
          });
    }

    /** Polls only after input and at the returned deadline, so a missing timer fails a test. */
    void schedulePoll(long timeNs) {
      if (timeNs >= nextPollNs) {
        return;
      }
      nextPollNs = timeNs;
      schedule(
          timeNs,
          () -> {
            if (nextPollNs == timeNs && !isDown) {
              nextPollNs = Actor.NO_DEADLINE;
              long deadlineNs =
                  nowNs < pauseEndNs ? pauseEndNs + clockOffsetNs : actor.poll(getClockNs());
              schedulePoll(Math.max(nowNs + 1, deadlineNs - clockOffsetNs));
            }
          });
    }
  }

  final class Client extends Peer {
    final List<GroupResult> results = new ArrayList<>();
    final ClientActor client;

    private Client(String token) {
      super(Address.ofCoordinator(1_000 + clientCount++, 0));
      Random random = new Random(new Random(clientCount).nextLong());
      client =
          new ClientActor(
              List.of(toAddress(0)),
              ClientSettings.of(token),
              this,
              unused -> {},
              random,
              new Metrics());
      actor = client;
      processes.put(address, this);
      schedulePoll(nowNs);
    }

    void submitGroup(Group group) {
      client.submit(
          group, 1_000 * MILLISECOND_NS, (result, unused) -> results.add(result), getClockNs());
      schedulePoll(nowNs);
    }

    void readStatus(Group group, int node) {
      client.queryStatus(group.id(), node, (result, unused) -> results.add(result), getClockNs());
      schedulePoll(nowNs);
    }

    void readFeedPage() {
      var unused =
          client.sendFeedQuery(0, id -> new FeedQuery(id, 0, 0, FeedFilter.ALL), getClockNs());
      schedulePoll(nowNs);
    }

    List<Integer> listGateways() {
      return dialedPeers.stream().map(gateways::indexOf).sorted().toList();
    }

    Peer getGateway() {
      return gateways.get(listGateways().get(0));
    }
  }

  private final class ScriptedLane implements Actor {
    @Override
    public void onMessage(Address sender, Message message, long laneNs) {
      if (message instanceof Hello hello) {
        if (answersHello) {
          lane.send(sender, new Welcome(hello.requestId(), laneNs, null));
        }
        return;
      }
      ClientRequest request = (ClientRequest) message.toRecord();
      if (request instanceof ForwardedRequest forwarded && forwarded.body() instanceof Submit) {
        submitTokens.add(forwarded.token());
        request = forwarded.body();
      }
      arrivals.add(new Arrival(sender.index() - 100, request, laneNs));
      ClientReply reply = responder.apply(request);
      if (reply != null) {
        lane.send(sender, reply);
      }
    }

    @Override
    public void onDisconnect(Address peer, long laneNs) {}

    @Override
    public long poll(long laneNs) {
      return NO_DEADLINE;
    }
  }
}
