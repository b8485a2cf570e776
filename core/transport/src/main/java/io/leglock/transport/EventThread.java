package io.leglock.transport;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.message.MessageFraming;
import io.leglock.protocol.message.MessageReader;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An event loop for one {@link ActorHost} or for thousands. Each iteration waits for input, a task
 * or a deadline, and then polls only the hosts that had an event or are due.
 */
public final class EventThread implements AutoCloseable {
  /** Hosts are polled after this long, even if another thread keeps adding tasks. */
  private static final long MAX_TASK_TIME_NS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final int CLOSE_TIMEOUT_SECONDS = 10;

  static {
    // Resolves the class. Otherwise a thread's first paced iteration deoptimizes its whole loop.
    LockSupport.parkNanos(0);
  }

  final ManualIoEventLoop loop;
  final DirectReaders directReaders;
  final FrameReader frameReader = new FrameReader();
  final DirectWriter.Buffers writeBuffers = new DirectWriter.Buffers();
  final ReadPacer readPacer = new ReadPacer();
  final MessageFraming framing = new MessageFraming();
  final MessageReader messageReader = new MessageReader();
  volatile @Nullable LongPredicate waitStrategy;

  private final Thread thread;
  private final AtomicBoolean isStarted = new AtomicBoolean();
  private final AtomicLong queuedTaskCount = new AtomicLong();
  private final Set<Registration> registrations = new LinkedHashSet<>();
  private final ArrayDeque<Registration> readyQueue = new ArrayDeque<>();
  private final TreeSet<Registration> timers =
      new TreeSet<>(
          Comparator.<Registration>comparingLong(registration -> registration.deadlineNs)
              .thenComparingLong(registration -> registration.id));

  /** The only host, unless the thread is shared. It is polled in every iteration. */
  private final @Nullable ActorHost owner;

  private long startedTaskCount;
  private long nextRegistrationId;
  private boolean isClosing;

  /** Creates a daemon thread for hosts that accept no connections. It starts with the first. */
  public EventThread(String name) {
    this(name, /* isDaemon= */ true, null);
    readPacer.setInterval(ReadPacer.CLIENT_INTERVAL_NS);
  }

  EventThread(String name, boolean isDaemon, @Nullable ActorHost owner) {
    this.owner = owner;
    thread = new FastThreadLocalThread(this::runThread, name);
    thread.setDaemon(isDaemon);
    AtomicReference<DirectReaders> selector = new AtomicReference<>();
    loop =
        new ManualIoEventLoop(
            thread,
            executor -> {
              selector.set(
                  new DirectReaders(Sockets.createIoHandlerFactory().newHandler(executor)));
              return selector.get();
            });
    directReaders = Objects.requireNonNull(selector.get());
  }

  public boolean isCurrentThread() {
    return Thread.currentThread().equals(thread);
  }

  /** Runs the tasks already queued, and stops each host that is still open as failed. */
  @Override
  public void close() {
    submitTask(() -> isClosing = true);
    startThread(); // Only the loop's thread can release its selector.
    if (!isCurrentThread()) {
      // Bounded, since a fatalHandler that exits waits for a shutdown hook that may call this.
      loop.terminationFuture().awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  String getName() {
    return thread.getName();
  }

  void startThread() {
    if (!isStarted.getAndSet(true)) {
      thread.start();
    }
  }

  /** Returns false if the thread is ending, and so may never run {@code task}. */
  boolean submitTask(Runnable task) {
    if (loop.isShuttingDown()) {
      return false; // A loop that has ended would queue the task for ever.
    }
    try {
      loop.execute(
          () -> {
            startedTaskCount++;
            task.run();
          });
    } catch (RejectedExecutionException e) {
      if (!loop.isShuttingDown()) {
        throw e;
      }
      return false;
    }
    queuedTaskCount.incrementAndGet();
    if (waitStrategy != null) {
      LockSupport.unpark(thread);
    }
    return !loop.isShuttingDown();
  }

  /** Polls {@code host} from now on, until it has stopped. */
  Registration registerHost(ActorHost host) {
    if (isClosing) {
      throw new IllegalStateException("the event thread " + getName() + " is closed");
    }
    Registration registration = new Registration(host, nextRegistrationId++);
    registrations.add(registration);
    registration.markReady();
    return registration;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The loop is run until it has terminated.
  private void runThread() {
    Throwable cause = new IllegalStateException("the event thread " + getName() + " is closed");
    try {
      if (owner != null) {
        owner.runStartup();
      }
      while (!isClosing && (owner == null || !registrations.isEmpty())) {
        readInput();
        pollHosts();
      }
    } catch (Throwable e) {
      cause = e;
    }
    isClosing = true;
    try {
      for (Registration registration : List.copyOf(registrations)) {
        registration.host.stopWithFailure(cause);
      }
    } finally {
      loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      while (!loop.isTerminated()) {
        loop.runNow();
      }
    }
  }

  private void readInput() {
    long delayNs = readPacer.startIteration(ActorHost.getNowNs());
    if (delayNs > 0) {
      LockSupport.parkNanos(delayNs);
    }
    long earlierTaskCount = queuedTaskCount.get();
    if (owner != null) {
      owner.router.startIteration();
    }
    long deadlineNs = timers.isEmpty() ? Actor.NO_DEADLINE : timers.first().deadlineNs;
    long timeoutNs = Math.min(deadlineNs - ActorHost.getNowNs(), TimeUnit.MINUTES.toNanos(1));
    LongPredicate strategy = waitStrategy;
    if (timeoutNs <= 0 || !readyQueue.isEmpty() || (strategy != null && strategy.test(timeoutNs))) {
      loop.runNow(MAX_TASK_TIME_NS);
    } else {
      loop.run(timeoutNs, MAX_TASK_TIME_NS);
    }
    // Tasks carry the answers of venues. Under a time limit alone, new groups would starve them.
    while (startedTaskCount < earlierTaskCount) {
      loop.runNow(MAX_TASK_TIME_NS);
    }
  }

  private void pollHosts() {
    if (owner != null) {
      owner.requestPoll();
    }
    long nowNs = ActorHost.getNowNs();
    while (!timers.isEmpty() && timers.first().deadlineNs <= nowNs) {
      Registration due = timers.first();
      due.cancelTimer();
      due.markReady();
    }
    // One host may wake another, which then need not wait for the next read.
    for (int pass = 0; pass < (owner == null ? 2 : 1); pass++) {
      for (int count = readyQueue.size(); count > 0; count--) {
        readyQueue.remove().pollHost();
      }
    }
  }

  /** The scheduling state of one host. Only the event thread uses it. */
  final class Registration {
    private final ActorHost host;
    private final long id;
    private long deadlineNs = Actor.NO_DEADLINE;
    private boolean isReady;

    private Registration(ActorHost host, long id) {
      this.host = host;
      this.id = id;
    }

    void markReady() {
      if (!isReady) {
        isReady = true;
        readyQueue.add(this);
      }
    }

    private void pollHost() {
      isReady = false;
      long nextDeadlineNs = host.runTurn();
      if (!host.isRunning()) {
        cancelTimer();
        if (registrations.remove(this)) {
          host.releaseResources();
        }
      } else if (nextDeadlineNs < deadlineNs || (owner != null && nextDeadlineNs != deadlineNs)) {
        // A shared host's timer is never postponed: an early poll costs less than each update.
        cancelTimer();
        deadlineNs = nextDeadlineNs;
        timers.add(this);
      }
    }

    private void cancelTimer() {
      if (deadlineNs != Actor.NO_DEADLINE) {
        timers.remove(this);
        deadlineNs = Actor.NO_DEADLINE;
      }
    }
  }
}
