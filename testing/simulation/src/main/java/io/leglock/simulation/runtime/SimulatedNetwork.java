package io.leglock.simulation.runtime;

import static io.leglock.simulation.runtime.Scheduler.MICROSECOND_NS;

import io.leglock.consensus.raft.RaftReplicaHost;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.actor.WireDelivery;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.message.replica.Relay;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.simulation.runtime.NetworkFaults.Effect;
import io.leglock.simulation.runtime.NetworkFaults.MessageFault;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Carries messages, through their wire encoding, between simulated processes.
 *
 * <p>Between nodes, a message can be duplicated and can outlive a restart of either end. The
 * messages of a client or a gateway belong to one connection, as with TCP: they are never
 * duplicated, no reply arrives after the dialer has seen the connection close, and a restarted peer
 * resets it.
 */
public final class SimulatedNetwork {
  private record Connection(Address client, Address node) {}

  private final RunContext context;
  private final NetworkFaults faults;
  private final Map<Address, SimulatedProcess> processes = new LinkedHashMap<>();
  private final List<MessageObserver> observers = new ArrayList<>();
  private final List<Connection> connectionsByIndex = new ArrayList<>();

  /** The address under which a node knows each open client connection. */
  private final Map<Connection, Address> openConnections = new LinkedHashMap<>();

  /** The connections whose accepting process has stopped, which their dialers do not yet know. */
  private final Set<Connection> brokenConnections = new HashSet<>();

  private final Set<Address> gateways = new HashSet<>();
  private final Encoder wireBuffer = new Encoder();
  private final WireDelivery wireDelivery = new WireDelivery();

  public SimulatedNetwork(RunContext context) {
    this.context = context;
    faults = new NetworkFaults(context);
  }

  public NetworkFaults getFaults() {
    return faults;
  }

  public void addObserver(MessageObserver observer) {
    observers.add(observer);
  }

  public void registerActor(Address address, SimulatedProcess process) {
    processes.put(address, process);
  }

  /** A gateway accepts clients at {@code address}, and dials the lanes as a client does. */
  public void registerGateway(Address address, SimulatedProcess process) {
    registerActor(address, process);
    gateways.add(address);
  }

  public SimulatedProcess getProcess(Address address) {
    return Objects.requireNonNull(processes.get(address), address::toString);
  }

  public Network createLink(Address sender) {
    return (receiver, message) -> routeMessage(sender, receiver, message);
  }

  /** Returns the link of a client or a gateway, which dials by endpoint. */
  public Network createLink(Address sender, Function<Endpoint, Address> resolver) {
    return new Network() {
      @Override
      public void send(Address receiver, Message message) {
        routeMessage(sender, receiver, message);
      }

      @Override
      public Address getAddress(Endpoint endpoint) {
        return resolver.apply(endpoint);
      }

      @Override
      public void closeConnection(Address peer) {
        reportDisconnect(peer, sender);
      }
    };
  }

  /** Kills {@code process}. Its peers see their connections close only if {@code isHostUp}. */
  public void crashProcess(SimulatedProcess process, boolean isHostUp) {
    if (!process.isRunning()) {
      return;
    }
    context.trace().recordEvent((isHostUp ? "kill " : "power off ") + process);
    for (EventLoop loop : process.getLoops()) {
      for (Connection connection : List.copyOf(openConnections.keySet())) {
        if (connection.node().equals(loop.address)) {
          openConnections.remove(connection);
          brokenConnections.add(connection);
        } else if (connection.client().equals(loop.address)) {
          closeConnection(connection);
        }
      }
      brokenConnections.removeIf(connection -> connection.client().equals(loop.address));
      if (isHostUp) {
        processes.keySet().forEach(peer -> reportDisconnect(loop.address, peer));
      }
    }
    process.stopProcess(isHostUp);
  }

  /** Tells {@code receiver} that its connection to {@code peer} closed, unless they are cut off. */
  public void reportDisconnect(Address peer, Address receiver) {
    boolean isOtherLane = peer.role() == receiver.role() && peer.lane() != receiver.lane();
    boolean isUnknownPeer = gateways.contains(peer) && receiver.role() != Address.Role.CLIENT;
    if (!peer.equals(receiver) && !isUnknownPeer && (!isOtherLane || gateways.contains(receiver))) {
      scheduleDelivery(
          peer,
          receiver,
          0,
          loop ->
              nowNs -> {
                closeConnection(new Connection(receiver, peer));
                loop.actor.onDisconnect(peer, nowNs);
              });
    }
  }

  public List<Address> listAddresses() {
    return List.copyOf(processes.keySet());
  }

  private void closeConnection(Connection connection) {
    brokenConnections.remove(connection);
    Address alias = openConnections.remove(connection);
    if (alias != null) {
      scheduleDelivery(
          connection.client(),
          connection.node(),
          0,
          loop -> nowNs -> loop.actor.onDisconnect(alias, nowNs));
    }
  }

  private void routeMessage(Address sender, Address receiver, Message message) {
    if (isDialer(sender, receiver)) {
      Connection connection = new Connection(sender, receiver);
      if (brokenConnections.contains(connection)) {
        if (getProcess(receiver).isHostUp()) {
          reportDisconnect(receiver, sender);
        }
        return;
      }
      Address alias = openConnections.computeIfAbsent(connection, this::createAlias);
      List<EventLoop> loops = getProcess(receiver).getLoops();
      List<EventLoop> loopsAtSend = List.copyOf(loops);
      sendMessage(
          sender,
          alias,
          receiver,
          message,
          /* mayDuplicate= */ false,
          () -> loops.equals(loopsAtSend));
    } else if (receiver.role() == Address.Role.CLIENT) {
      Connection connection = connectionsByIndex.get(receiver.index());
      sendMessage(
          sender,
          sender,
          connection.client(),
          message,
          /* mayDuplicate= */ true,
          () -> receiver.equals(openConnections.get(connection)));
    } else {
      sendMessage(sender, sender, receiver, message, /* mayDuplicate= */ true, () -> true);
    }
  }

  private boolean isDialer(Address sender, Address receiver) {
    return sender.role() == Address.Role.CLIENT
        || (gateways.contains(sender) && receiver.role() != Address.Role.CLIENT);
  }

  private Address createAlias(Connection connection) {
    connectionsByIndex.add(connection);
    return Address.ofClient(connectionsByIndex.size() - 1);
  }

  private void sendMessage(
      Address sender,
      Address senderAlias,
      Address receiver,
      Message original,
      boolean mayDuplicate,
      BooleanSupplier isConnected) {
    MessageType.encodeMessage(original, wireBuffer.clear());
    context.trace().recordMessage(sender, receiver, wireBuffer);
    Message message =
        MessageType.decodeMessage(new Decoder(wireBuffer.getBuffer(), 0, wireBuffer.getLength()));
    Message body = unwrapBody(message);
    SimulatedProcess source = getProcess(sender);
    SimulatedProcess target = getProcess(receiver);
    observers.forEach(observer -> observer.onSend(sender, body, source.getClock().getNowNs()));
    if (!target.isRunning() && target.isHostUp()) {
      reportDisconnect(receiver, sender);
      return;
    }
    long sentNs = context.scheduler().getNowNs();
    Function<EventLoop, LongConsumer> delivery =
        loop ->
            nowNs -> {
              if (isConnected.getAsBoolean()) {
                context
                    .trace()
                    .printLine(
                        () ->
                            sender
                                + " -> "
                                + receiver
                                + " "
                                + describeMessage(message)
                                + " sent "
                                + sentNs / 1e6);
                Address origin =
                    message instanceof Relay relay && !relay.toVenue()
                        ? Address.ofVenue(relay.venue())
                        : sender;
                observers.forEach(observer -> observer.onDelivery(origin, receiver, body, nowNs));
                wireDelivery.deliverMessage(loop.actor, senderAlias, message, nowNs);
              }
            };
    if (faults.isFiltered(target, body)) {
      return;
    }
    MessageFault fault = faults.drawFault(source, target, body.getType());
    if (fault == null || (fault.effect() == Effect.DUPLICATION && mayDuplicate)) {
      scheduleDelivery(sender, receiver, 0, delivery);
    }
    if (fault != null && fault.effect() != Effect.LOSS) {
      scheduleDelivery(sender, receiver, fault.drawDelayNs(context.random()), delivery);
    }
  }

  private void scheduleDelivery(
      Address sender,
      Address receiver,
      long extraDelayNs,
      Function<EventLoop, LongConsumer> delivery) {
    SimulatedProcess target = getProcess(receiver);
    if (faults.isBlocked(getProcess(sender), target)) {
      return;
    }
    context
        .scheduler()
        .scheduleAfter(
            extraDelayNs
                + faults.computeDelayNs(getProcess(sender), target)
                + context.random().nextLong(50 * MICROSECOND_NS, 500 * MICROSECOND_NS),
            () -> {
              if (target.isRunning()) {
                EventLoop loop = target.getLoops().get(receiver.lane());
                loop.submitTask(delivery.apply(loop));
              }
            });
  }

  private static String describeMessage(Message message) {
    return message instanceof ConsensusMessage consensus
        ? "shard " + consensus.shard() + " " + RaftReplicaHost.describeMessage(consensus)
        : message.toString();
  }

  private static Message unwrapBody(Message message) {
    Message relayed = message instanceof Relay relay ? relay.body() : message;
    return relayed instanceof SessionMessage session ? session.body() : relayed;
  }
}
