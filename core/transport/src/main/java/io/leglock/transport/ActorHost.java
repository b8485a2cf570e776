package io.leglock.transport;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Address.Role;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link Actor} on one thread, with its connections. After input, a task or the actor's
 * deadline, it polls the actor once, and then writes once to each peer that has output.
 *
 * <p>Only the actor's thread may call {@link #send}. The methods that configure the host precede
 * {@link #start}, and the other public ones are thread-safe.
 */
public final class ActorHost implements Network, Executor, AutoCloseable {
  private static final long CLOCK_ORIGIN_NS = System.nanoTime() - TimeUnit.HOURS.toNanos(1);

  private static final int CLOSE_TIMEOUT_SECONDS = 10;

  final HostSettings settings;
  final Router router;

  private final Metrics metrics;
  private final Consumer<Throwable> fatalHandler;
  private final boolean hasListener;
  private final boolean ownsThread;
  private final EventThread thread;
  private final GuardedActor actor;
  private final AtomicBoolean isWakeUpPending = new AtomicBoolean();
  private final CompletableFuture<Runnable> startupTask = new CompletableFuture<>();
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private EventThread.@Nullable Registration registration;
  private boolean isInTurn;
  private List<ActorHost> clientHosts;
  private @Nullable ActorHost venueHost;
  private @Nullable Mailbox venueOutput;
  private LongSupplier batchEndTask = () -> Actor.NO_DEADLINE;

  /**
   * Creates a host with a thread of its own. It does nothing until {@link #start}.
   *
   * @param fatalHandler receives the exception of the actor or of a task, after which the host
   *     sends nothing more and closes
   */
  public ActorHost(HostSettings settings, Metrics metrics, Consumer<Throwable> fatalHandler) {
    this(settings, LinkTimeouts.DEFAULT, metrics, fatalHandler);
  }

  /** Creates a host that shares {@code thread} with others, and so accepts no connections. */
  public ActorHost(
      HostSettings settings,
      Metrics metrics,
      Consumer<Throwable> fatalHandler,
      EventThread thread) {
    this(settings, LinkTimeouts.DEFAULT, metrics, fatalHandler, /* siblingName= */ null, thread);
  }

  ActorHost(
      HostSettings settings,
      LinkTimeouts timeouts,
      Metrics metrics,
      Consumer<Throwable> fatalHandler) {
    this(settings, timeouts, metrics, fatalHandler, /* siblingName= */ null, null);
  }

  private ActorHost(
      HostSettings settings,
      LinkTimeouts timeouts,
      Metrics metrics,
      Consumer<Throwable> fatalHandler,
      @Nullable String siblingName,
      @Nullable EventThread sharedThread) {
    this.settings = settings;
    this.metrics = metrics;
    this.hasListener = siblingName == null && sharedThread == null;
    this.fatalHandler = fatalHandler;
    ownsThread = sharedThread == null;
    thread =
        sharedThread != null
            ? sharedThread
            : new EventThread(
                Objects.requireNonNullElse(siblingName, "leglock") + "-" + settings.getName(),
                /* isDaemon= */ settings.self().role() == Role.CLIENT,
                this);
    clientHosts = settings.role() == LinkRole.COORDINATOR ? List.of(this) : List.of();
    router = new Router(this, settings, timeouts, thread, metrics);
    actor = router.actor;
    if (ownsThread && settings.role() == LinkRole.GATEWAY && !settings.clusterId().isEmpty()) {
      thread.readPacer.setInterval(ReadPacer.CLIENT_INTERVAL_NS);
    }
  }

  /** Returns the positive monotonic time that every actor of this process receives. */
  public static long getNowNs() {
    return System.nanoTime() - CLOCK_ORIGIN_NS;
  }

  /**
   * Offers each wait to {@code strategy}, which receives the timeout in nanoseconds. It either
   * parks the thread and returns true, or returns false to wait for input as usual. A task unparks
   * the thread. Call it before {@link #start}, or on the host's thread.
   */
  public void setWaitStrategy(LongPredicate strategy) {
    thread.waitStrategy = strategy;
  }

  /**
   * Runs {@code task} on the actor's thread after each batch's output is written. The task returns
   * the nanoseconds until the actor must be polled again, or {@link Actor#NO_DEADLINE}. Call it
   * before {@link #start}.
   */
  public void setBatchEndTask(LongSupplier task) {
    batchEndTask = task;
  }

  /** Sends small writes without spacing, for a warm-up. Call it before {@link #start}. */
  public void disableWriteSpacing() {
    router.stopPacing();
  }

  /** Returns a host with the same identity and no listener, whose thread has {@code name}. */
  public ActorHost createSibling(String name) {
    return new ActorHost(settings, router.timeouts, metrics, fatalHandler, name, null);
  }

  /**
   * Moves the connections of traders that this lane accepts to {@code gatewayHosts}, each of which
   * has a thread of its own. Otherwise this host serves them itself. Call it before {@link #start}.
   */
  public void setClientHosts(List<ActorHost> gatewayHosts) {
    if (gatewayHosts.isEmpty() || !gatewayHosts.stream().allMatch(host -> host.ownsThread)) {
      throw new IllegalArgumentException(
          "gatewayHosts must be one or more hosts with their own threads");
    }
    clientHosts = List.copyOf(gatewayHosts);
  }

  /** Returns an actor for another thread that passes its events to this host's actor. */
  public Actor createProxy() {
    return new ActorProxy(this, actor, metrics, router.metrics);
  }

  /**
   * Sends to venues through {@code socketHost}, and passes their messages to {@code dispatcher}.
   */
  void offloadVenues(ActorHost socketHost, Actor dispatcher) {
    venueOutput =
        Mailbox.createForwarding(
            socketHost, (peer, message, sentNs) -> socketHost.send(peer, message), metrics);
    venueHost = socketHost;
    router.venueDispatcher = dispatcher;
  }

  /**
   * Keeps a connection open to each venue of {@code peers}, so that the first message waits for no
   * handshake. Two venues must list each other. Call it before {@link #start}, or on the host's
   * thread.
   */
  public void setStandbyPeers(List<Address> peers) {
    router.setStandbyPeers(peers);
  }

  /**
   * Creates the actor on the host's thread, opens the listener, and waits for both.
   *
   * @param actorFactory receives the current time
   * @throws UncheckedIOException if the listener's address cannot be bound
   */
  public <A extends Actor> A start(LongFunction<A> actorFactory) {
    CompletableFuture<A> started =
        CompletableFuture.supplyAsync(() -> startActor(actorFactory), this::submitStartup);
    thread.startThread();
    try {
      return started.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void send(Address receiver, Message message) {
    if (!isHostThread()) {
      throw new IllegalStateException(
          "send was called on thread "
              + Thread.currentThread().getName()
              + ": expected "
              + thread.getName());
    }
    if (!ownsThread && !isInTurn) {
      requestPoll(); // Another host of the thread may be the caller.
    }
    if (venueOutput != null && receiver.role() == Role.VENUE) {
      venueOutput.send(receiver, message);
    } else {
      router.queueMessage(receiver, message);
    }
  }

  @Override
  public void identifyClient(Address client, String tokenName) {
    router.identifyClient(client, tokenName);
  }

  @Override
  public Address getAddress(Endpoint endpoint) {
    return router.directory.getAddress(endpoint);
  }

  @Override
  public void closeConnection(Address peer) {
    // As a task, so that the actor is not called back from within its own call.
    execute(() -> router.closeConnections(peer));
  }

  @Override
  public long getBacklogBytes(Address receiver) {
    return router.getBacklogBytes(receiver);
  }

  @Override
  public long getLastPartialInputNs(Address sender) {
    Connection connection = router.findActiveConnection(sender);
    return connection == null ? 0 : connection.getLastPartialInputNs();
  }

  @Override
  public boolean hasDialBacklog() {
    return DialBacklog.PROCESS.isBusy(getNowNs());
  }

  /** Has the actor polled soon. Calls made before that poll share one wake-up. */
  public void wakeUp() {
    if (isHostThread()) {
      requestPoll();
    } else if (!isWakeUpPending.getAndSet(true)) {
      thread.submitTask(
          () -> {
            isWakeUpPending.set(false);
            requestPoll();
          });
    }
  }

  /** Runs {@code task} on the actor's thread, followed by a poll. A closed host discards it. */
  @Override
  public void execute(Runnable task) {
    thread.submitTask(() -> actor.runTask(task));
  }

  /** Replaces the endpoints for later dials, and the members whose connections are accepted. */
  public void updateTopology(Topology topology) {
    router.directory.setTopology(topology);
    if (venueHost != null) {
      venueHost.updateTopology(topology);
    }
  }

  /**
   * Drops every message but a {@link ConfigMessage} from the coordinator nodes that match {@code
   * isRefused}, as from those that the topology lacks.
   */
  public void setRefusedNodes(IntPredicate isRefused) {
    router.directory.isRefused = isRefused;
  }

  /**
   * Passes every {@link ConfigMessage} to {@code receiver} instead of the actor. It runs on the
   * threads that read sockets, and must check the sender's role and membership.
   */
  public void setConfigReceiver(BiConsumer<Address, ConfigMessage> receiver) {
    router.configReceiver = receiver;
    if (venueHost != null) {
      venueHost.setConfigReceiver(receiver);
    }
  }

  /** Returns the addresses under which a client reaches {@link HostSettings#seeds}. */
  public List<Address> getSeedAddresses() {
    return router.directory.getSeedAddresses();
  }

  /** Returns the cluster's ID, which is empty until a client's first handshake. */
  public String getClusterId() {
    return router.directory.getClusterId();
  }

  public boolean isHostThread() {
    return thread.isCurrentThread();
  }

  /** Runs the tasks already queued, stops the actor and closes every socket. */
  @Override
  public void close() {
    if (startupTask.complete(() -> {})) {
      termination.complete(true);
    }
    execute(
        () -> {
          router.stopPacing();
          flushOutput();
          actor.detachDelegate();
        });
    if (ownsThread) {
      thread.close();
    } else if (!isHostThread()) {
      termination.copy().completeOnTimeout(false, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }
  }

  /** Moves a channel here from a handshake thread, which has deregistered it. */
  void adoptLink(Link link) {
    Runnable adoption =
        () -> {
          // On the loop's own thread, registration completes at once.
          if (actor.isRunning()
              && link.channel().isActive()
              && thread.loop.register(link.channel()).isSuccess()) {
            actor.runTask(() -> router.addConnection(link));
          } else {
            link.discard();
            if (link.isDialed()) {
              actor.runTask(() -> router.onDialFailed(link.peer(), null));
            }
          }
        };
    if (!thread.submitTask(adoption)) {
      link.discard();
    }
  }

  /** Runs first on the host's own thread, so that no task precedes the actor. */
  void runStartup() {
    startupTask.join().run();
  }

  void requestPoll() {
    if (registration != null) {
      registration.markReady();
    }
  }

  boolean isRunning() {
    return actor.isRunning();
  }

  /** Polls the actor and writes its output. Returns when to call it again. */
  long runTurn() {
    isInTurn = true;
    try {
      actor.onInputEnd(getNowNs());
      flushOutput();
      long nextDeadlineNs;
      long taskDelayNs;
      do {
        long actorDeadlineNs = Math.max(0, actor.poll(getNowNs()));
        nextDeadlineNs = Math.min(actorDeadlineNs, flushOutput());
        taskDelayNs = batchEndTask.getAsLong();
      } while (taskDelayNs == 0 && getNowNs() < nextDeadlineNs);
      actor.finishIteration(getNowNs());
      return taskDelayNs == Actor.NO_DEADLINE
          ? nextDeadlineNs
          : Math.min(nextDeadlineNs, getNowNs() + taskDelayNs);
    } catch (Throwable e) {
      actor.recordFailure(e);
      return Actor.NO_DEADLINE;
    } finally {
      isInTurn = false;
    }
  }

  /** Stops a host whose thread is ending. {@code cause} is fatal if the actor still runs. */
  void stopWithFailure(Throwable cause) {
    actor.recordFailure(cause);
    releaseResources();
  }

  /** Reports the actor's failure, if any, and closes the sockets. */
  void releaseResources() {
    registration = null;
    try {
      Throwable failure = actor.getFailure();
      if (failure != null) {
        fatalHandler.accept(failure);
      }
    } finally {
      if (venueHost != null) {
        venueHost.close();
      }
      router.closeSockets();
      termination.complete(true);
    }
  }

  private void submitStartup(Runnable startup) {
    if (!startupTask.complete(startup)) {
      throw new IllegalStateException(settings.getName() + " was already started or closed");
    } else if (!ownsThread && isHostThread()) {
      startup.run();
    } else if (!ownsThread && !thread.submitTask(startup)) {
      throw new IllegalStateException("the event thread " + thread.getName() + " is closed");
    }
  }

  private <A extends Actor> A startActor(LongFunction<A> actorFactory) {
    registration = thread.registerHost(this);
    A created = actorFactory.apply(getNowNs());
    Endpoint endpoint = router.directory.findEndpoint(settings.self());
    if (hasListener && endpoint != null) {
      String bindHost = Objects.requireNonNullElse(settings.bindHost(), endpoint.host());
      router.listener = Listener.open(this, clientHosts, endpoint, bindHost);
    }
    actor.setDelegate(created);
    return created;
  }

  private long flushOutput() {
    if (venueOutput != null) {
      venueOutput.flush();
    }
    return router.flushOutput(getNowNs());
  }
}
