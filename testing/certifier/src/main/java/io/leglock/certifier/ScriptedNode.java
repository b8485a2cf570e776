package io.leglock.certifier;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.session.PeerHeartbeat;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.ServerRunner;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.replication.FixedConfigSource;
import io.leglock.transport.ActorHost;
import io.leglock.transport.HostSettings;
import java.time.Duration;
import java.util.Iterator;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A coordinator node or a peer venue on real sockets, which the calling thread scripts. */
final class ScriptedNode implements AutoCloseable {
  private static final int MAX_INBOX_SIZE = 100_000;
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final HostSettings settings;
  private final ClusterConfig config;
  private final VenueProcess venue;
  private final Duration timeout;
  private final LongFunction<Message> heartbeatFactory;
  private final Queue<Message> inbox = new LinkedBlockingQueue<>(MAX_INBOX_SIZE);
  private @Nullable ActorHost host;

  ScriptedNode(
      HostSettings settings,
      ClusterConfig config,
      VenueProcess venue,
      Duration timeout,
      LongFunction<Message> heartbeatFactory) {
    this.settings = settings;
    this.config = config;
    this.venue = venue;
    this.timeout = timeout;
    this.heartbeatFactory = heartbeatFactory;
  }

  /** Listens and sends heartbeats until {@link #close}. It does nothing if the node runs. */
  void startNode() {
    if (host == null) {
      host = new ActorHost(settings, new Metrics(), ServerRunner::haltProcess);
      FixedConfigSource.answerPolls(host, config);
      Receiver receiver = new Receiver(host);
      host.start(nowNs -> receiver);
    }
  }

  void sendMessage(Message message) {
    ActorHost running = Objects.requireNonNull(host);
    running.execute(() -> running.send(VenueProcess.ADDRESS, message));
  }

  /** Sends {@code request}, and returns the venue's next answer about {@code sequence}. */
  GroupMessage requestAnswer(Message request, long sequence) {
    Predicate<Message> isAnswer =
        message -> isAnswer(message) && ((GroupMessage) message).sequence() == sequence;
    inbox.removeIf(isAnswer);
    sendMessage(request);
    return awaitMessage(GroupMessage.class, isAnswer, "an answer to " + request);
  }

  <M extends GroupMessage> M awaitMessage(Class<M> type, long sequence) {
    return awaitMessage(
        type,
        message -> message.sequence() == sequence,
        type.getSimpleName() + " for sequence " + sequence + " at " + settings.self());
  }

  /** Removes and returns the first message of {@code type} that satisfies {@code condition}. */
  <M extends Message> M awaitMessage(
      Class<M> type, Predicate<? super M> condition, String expected) {
    for (long startNs = System.nanoTime(); System.nanoTime() - startNs < timeout.toNanos(); ) {
      for (Iterator<Message> messages = inbox.iterator(); messages.hasNext(); ) {
        Message message = messages.next();
        if (type.isInstance(message) && condition.test(type.cast(message))) {
          messages.remove();
          return type.cast(message);
        }
      }
      OptionalInt exitCode = venue.findExitCode();
      if (exitCode.isPresent()) {
        throw new CheckFailure(expected, "an exit of the venue with code " + exitCode.getAsInt());
      }
      LockSupport.parkNanos(POLL_INTERVAL_NS);
    }
    throw new CheckFailure(expected, "none within " + timeout.toSeconds() + " s");
  }

  @Override
  public void close() {
    if (host != null) {
      host.close();
      host = null;
    }
    inbox.clear();
  }

  private static boolean isAnswer(Message message) {
    return switch (message.getType()) {
      case VOTE, RESOLVED, BALLOT_REPLY, FORGOTTEN, THROTTLED -> true;
      default -> false;
    };
  }

  private final class Receiver implements Actor {
    private final Network network;
    private long nextHeartbeatNs;

    Receiver(Network network) {
      this.network = network;
    }

    @Override
    public void onMessage(Address sender, Message message, long nowNs) {
      if (message instanceof PeerHeartbeat heartbeat && !heartbeat.isReply()) {
        network.send(sender, new PeerHeartbeat(heartbeat.sentNs(), true, heartbeat.windowLimit()));
      }
      inbox.offer(message.toRecord());
    }

    @Override
    public void onDisconnect(Address peer, long nowNs) {}

    @Override
    public long poll(long nowNs) {
      if (nowNs >= nextHeartbeatNs) {
        nextHeartbeatNs = nowNs + HEARTBEAT_INTERVAL_NS;
        network.send(VenueProcess.ADDRESS, heartbeatFactory.apply(nowNs));
      }
      return nextHeartbeatNs;
    }
  }
}
