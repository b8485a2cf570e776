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
import io.netty.channel.ChannelFuture;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link Actor} on one thread, with its listener and its connections. Each iteration waits
 * for input, a task or the actor's deadline, delivers what has arrived, polls the actor once, and
 * then writes once to each peer that has output.
 *
 * <p>Only the actor's thread may call {@link #send}. The methods that configure the host precede
 * {@link #start}, and the other public ones are thread-safe.
 */
public final class ActorHost implements Network, Executor, AutoCloseable {
  private static final long CLOCK_ORIGIN_NS = System.nanoTime() - TimeUnit.HOURS.toNanos(1);

  /** The actor is polled after this long, even if another thread keeps adding tasks. */
  private static final long MAX_TASK_TIME_NS = TimeUnit.MICROSECONDS.toNanos(500);

  private final HostSettings settings;
  private final LinkTimeouts timeouts;
  private final Metrics metrics;
  private final Consumer<Throwable> fatalHandler;
  private final boolean hasListener;
  private final Thread thread;
  private final ManualIoEventLoop loop;
  private final Router router;

  private final GuardedActor actor;
  private final AtomicBoolean isWakeUpPending = new AtomicBoolean();
  private final CompletableFuture<Runnable> startupTask = new CompletableFuture<>();
  private final AtomicLong queuedTaskCount = new AtomicLong();
  private long startedTaskCount;
  private volatile @Nullable LongPredicate waitStrategy;
  private @Nullable ActorHost venueHost;
  private @Nullable Mailbox venueOutput;
  private LongSupplier batchEndTask = () -> Actor.NO_DEADLINE;

  /**
   * Creates a host that does nothing until {@link #start}.
   *
   * @param fatalHandler receives the exception of the actor or of a task, after which the host
   *     sends nothing more and closes
   */
  public ActorHost(HostSettings settings, Metrics metrics, Consumer<Throwable> fatalHandler) {
    this(settings, LinkTimeouts.DEFAULT, metrics, fatalHandler);
  }

  ActorHost(
      HostSettings settings,
      LinkTimeouts timeouts,
      Metrics metrics,
      Consumer<Throwable> fatalHandler) {
    this(settings, timeouts, metrics, fatalHandler, /* siblingName= */ null);
  }

  private ActorHost(
      HostSettings settings,
      LinkTimeouts timeouts,
      Metrics metrics,
      Consumer<Throwable> fatalHandler,
      @Nullable String siblingName) {
    this.settings = settings;
    this.timeouts = timeouts;
    this.metrics = metrics;
    this.hasListener = siblingName == null;
    this.fatalHandler = fatalHandler;
    String threadName = Objects.requireNonNullElse(siblingName, "leglock") + "-" + settings.self();
    thread = new FastThreadLocalThread(this::runThread, threadName);
    thread.setDaemon(settings.self().role() == Role.CLIENT);
    loop = new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory());
    router = new Router(settings, timeouts, loop, metrics);
    actor = router.actor;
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
    waitStrategy = strategy;
  }

  /**
   * Runs {@code task} on the actor's thread after each batch's output is written. The task returns
   * the nanoseconds until the actor must be polled again, or {@link Actor#NO_DEADLINE}. Call it
   * before {@link #start}.
   */
  public void setBatchEndTask(LongSupplier task) {
    batchEndTask = task;
  }

  /** Returns a host with the same identity and no listener, whose thread has {@code name}. */
  public ActorHost createSibling(String name) {
    return new ActorHost(settings, timeouts, metrics, fatalHandler, name);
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
        CompletableFuture.supplyAsync(() -> startActor(actorFactory), startupTask::complete);
    thread.start();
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

  /** Has the actor polled soon. Calls made before that poll share one wake-up. */
  public void wakeUp() {
    if (!isWakeUpPending.getAndSet(true)) {
      execute(() -> isWakeUpPending.set(false));
    }
  }

  /** Runs {@code task} on the actor's thread, followed by a poll. A closed host discards it. */
  @Override
  public void execute(Runnable task) {
    try {
      loop.execute(
          () -> {
            startedTaskCount++;
            actor.runTask(task);
          });
      queuedTaskCount.incrementAndGet();
      if (waitStrategy != null) {
        LockSupport.unpark(thread);
      }
    } catch (RejectedExecutionException e) {
      if (!loop.isShuttingDown()) {
        throw e;
      }
    }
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
    return loop.inEventLoop();
  }

  /** Runs the tasks already queued, stops the actor and closes every socket. */
  @Override
  public void close() {
    if (startupTask.complete(() -> {})) {
      thread.start(); // Only the loop's thread can release its selector.
    }
    execute(
        () -> {
          router.startRound();
          flushOutput();
          actor.detachDelegate();
        });
    if (!isHostThread()) {
      // Bounded, since a fatalHandler that exits waits for a shutdown hook that may call this.
      loop.terminationFuture().awaitUninterruptibly(10, TimeUnit.SECONDS);
    }
  }

  private <A extends Actor> A startActor(LongFunction<A> actorFactory) {
    A created = actorFactory.apply(getNowNs());
    actor.setDelegate(created);
    Endpoint endpoint = router.directory.findEndpoint(settings.self());
    if (hasListener && endpoint != null) {
      // The Unix socket is bound first, since a peer that it refuses would connect over TCP.
      SocketAddress unixAddress = router.connector.findUnixAddress(endpoint);
      if (unixAddress != null) {
        bindListener(unixAddress, endpoint);
      }
      String host = Objects.requireNonNullElse(settings.bindHost(), endpoint.host());
      bindListener(
          new InetSocketAddress(host, endpoint.port()), new Endpoint(host, endpoint.port()));
    }
    return created;
  }

  private void bindListener(SocketAddress address, Endpoint endpoint) {
    ChannelFuture bound = router.connector.bindListener(address);
    while (!bound.isDone()) {
      loop.runNow();
    }
    if (!bound.isSuccess()) {
      actor.detachDelegate();
      throw new UncheckedIOException(
          "%s cannot listen on %s: %s".formatted(settings.self(), endpoint, bound.cause()),
          new IOException(bound.cause()));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The loop is run until it has terminated.
  private void runThread() {
    try {
      startupTask.join().run();
      long deadlineNs = 0;
      while (actor.isRunning()) {
        deadlineNs = runIteration(deadlineNs);
      }
    } catch (Throwable e) {
      actor.recordFailure(e);
    }
    try {
      Throwable failure = actor.getFailure();
      if (failure != null) {
        fatalHandler.accept(failure);
      }
    } finally {

      if (venueHost != null) {
        venueHost.close();
      }
      loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      while (!loop.isTerminated()) {
        loop.runNow();
      }
    }
  }

  private long runIteration(long deadlineNs) {
    readInput(deadlineNs);
    actor.onInputEnd(getNowNs());
    flushOutput();
    long nextDeadlineNs;
    long taskDelayNs;
    do {
      long actorDeadlineNs = Math.max(0, actor.poll(getNowNs()));
      nextDeadlineNs = Math.min(actorDeadlineNs, flushOutput());
      taskDelayNs = batchEndTask.getAsLong();
    } while (taskDelayNs == 0 && getNowNs() < nextDeadlineNs);
    return taskDelayNs == Actor.NO_DEADLINE
        ? nextDeadlineNs
        : Math.min(nextDeadlineNs, getNowNs() + taskDelayNs);
  }

  private long flushOutput() {
    if (venueOutput != null) {
      venueOutput.flush();
    }
    return router.flushOutput(getNowNs());
  }

  private void readInput(long deadlineNs) {
    long earlierTaskCount = queuedTaskCount.get();
    router.clientBudget.startIteration();
    long timeoutNs = deadlineNs - getNowNs();
    if (timeoutNs <= 0 || actor.needsPoll() || router.clientBudget.hasDeferredInput()) {
      loop.runNow(MAX_TASK_TIME_NS);
    } else if (waitStrategy != null && waitStrategy.test(timeoutNs)) {
      loop.runNow(MAX_TASK_TIME_NS);
    } else {
      loop.run(timeoutNs, MAX_TASK_TIME_NS);
    }
    // Tasks carry the answers of venues. Under a time limit alone, new groups would starve them.
    while (startedTaskCount < earlierTaskCount) {
      loop.runNow(MAX_TASK_TIME_NS);
    }
  }
}
