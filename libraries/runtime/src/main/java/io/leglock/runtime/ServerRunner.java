package io.leglock.runtime;

import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.storage.log.CorruptLogException;
import io.leglock.storage.log.LogQuarantine;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.security.Security;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one coordinator node, venue or gateway as the JVM's only job.
 *
 * <pre>
 * running -> stopped      SIGTERM or SIGINT: hands leaderships away, then closes
 * running -> running      a damaged log: moves only that log aside and starts again
 * running -> running      an empty start learns that its data has moved: starts again on that data
 * running -> halted       any other failure: exits at once, since a restart is always safe
 * </pre>
 */
public final class ServerRunner {
  /** The system property that names a process with which this one ends. */
  public static final String OWNER_PID_PROPERTY = "leglock.ownerPid";

  private static final String NAME_CACHE_PROPERTY = "networkaddress.cache.ttl";
  private static final Logger LOG = LoggerFactory.getLogger(ServerRunner.class);
  private static final long SHUTDOWN_TIMEOUT_MS = 8_000;
  private static final NonBlockingOutput STDERR = new NonBlockingOutput(System.err);

  private final ClusterDirectory directory;
  private final ConfigStore configStore;
  private final ProcessConfig self;
  private final Server.Factory factory;
  private final Semaphore wakeUps = new Semaphore(0);
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
  private volatile boolean stopRequested;
  private volatile @Nullable CorruptLogException corruption;
  private volatile boolean hasDataMoved;

  private ServerRunner(Path configFile, String name, String role, Server.Factory factory) {
    this.factory = factory;
    directory = ClusterDirectory.ofConfigFile(configFile);
    configStore =
        role.equals("gateway")
            ? ConfigStore.openForGateway(directory)
            : ConfigStore.open(directory, name);
    self = configStore.getConfig().getProcess(name).requireRole(role);
  }

  /**
   * Returns after a signal has stopped the server. A failure halts the JVM.
   *
   * @param warmUp runs on its own thread while this one reads the config and the TLS keys, and ends
   *     before {@code factory} is called. Preload the modules that both use first, since concurrent
   *     class initialization can deadlock. A process with one core skips it.
   */
  public static void runServer(
      Path configFile, String name, String role, BooleanSupplier warmUp, Server.Factory factory) {
    installHaltHandlers();
    limitNameCaching();
    try {
      Thread warmUpThread = new Thread(() -> runWarmUp(warmUp), "warm-up");
      warmUpThread.start();
      ServerRunner runner;
      do {
        runner = new ServerRunner(configFile, name, role, factory);
        runner.runUntilStopped(warmUpThread);
      } while (!runner.stopRequested);
    } catch (IOException | InterruptedException | RuntimeException e) {
      haltProcess(e);
    }
  }

  public static void installHaltHandlers() {
    System.setErr(new PrintStream(STDERR, true, Charset.defaultCharset()));
    Runtime.getRuntime().addShutdownHook(new Thread(STDERR::drainQueue, "stderr-drain"));
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> haltProcess(error));
    Optional.ofNullable(Long.getLong(OWNER_PID_PROPERTY)).ifPresent(ServerRunner::haltWithOwner);
  }

  /**
   * The JVM would keep a host name's old address for 30 s, and a failed lookup for 10 s. It reads
   * these settings at its first lookup.
   */
  public static void limitNameCaching() {
    if (Security.getProperty(NAME_CACHE_PROPERTY) == null
        && System.getProperty("sun.net.inetaddr.ttl") == null) {
      Security.setProperty(NAME_CACHE_PROPERTY, "1");
      Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }
  }

  private static void runWarmUp(BooleanSupplier warmUp) {
    // On one core, the warm-up delays listening by its whole CPU time; see journal/start-up.md.
    if (Runtime.getRuntime().availableProcessors() > 1 && !warmUp.getAsBoolean()) {
      LOG.warn("the warm-up did not finish, so the first groups may be slow");
    }
  }

  private void runUntilStopped(Thread warmUpThread) throws IOException, InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopServer, "shutdown"));
    Path dataPath = directory.getDataDirectory(self);
    LastDataDirectory lastData = new LastDataDirectory(directory, self.name());
    try (DataDirectory data = openData(dataPath, lastData)) {
      while (!stopRequested && !hasDataMoved) {
        try {
          serveData(warmUpThread);
        } catch (RuntimeException e) {
          CorruptLogException damage = findCorruption(e);
          if (damage == null) {
            throw e;
          }
          LogQuarantine.moveDamagedLog(data.getPath(), damage);
        }
      }
      LOG.info("{} stopped", self.name());
    } finally {
      stopped.complete(true);
    }
  }

  private DataDirectory openData(Path dataPath, LastDataDirectory lastData) throws IOException {
    lastData.requireNoAbandonedData(self);
    if (!LastDataDirectory.hasData(dataPath)) {
      // This host may have missed the revision that names the directory to which the data moved.
      configStore.setAdoptionCheck(
          config -> {
            Path movedPath =
                config.listProcesses().stream()
                    .filter(process -> process.name().equals(self.name()))
                    .map(directory::getDataDirectory)
                    .findFirst()
                    .orElse(dataPath);
            if (!movedPath.equals(dataPath) && LastDataDirectory.hasData(movedPath)) {
              lastData.recordPath(movedPath);
              hasDataMoved = true;
              throw new IllegalStateException(
                  "revision %d has the dataDirectory %s instead of %s"
                      .formatted(config.revision(), movedPath, dataPath));
            }
          });
    }
    DataDirectory data = DataDirectory.open(dataPath, configStore.getConfig(), self.name());
    lastData.recordPath(dataPath);
    return data;
  }

  private void serveData(Thread warmUpThread) throws IOException, InterruptedException {
    corruption = null;
    try (ServerContext context =
        new ServerContext(directory, configStore, self, this::onActorFailure)) {
      warmUpThread.join();
      Server server = factory.startServer(context);
      LOG.info(
          "{} listens on {} and {}",
          self.name(),
          self.getEndpoint(),
          configStore.getConfig().getHttpUrl(self));
      while (!stopRequested) {
        if (hasDataMoved) {
          return;
        }
        CorruptLogException failure = corruption;
        if (failure != null) {
          throw failure;
        }
        wakeUps.acquire();
      }
      server.prepareShutdown();
    }
  }

  private void onActorFailure(Throwable error) {
    CorruptLogException cause = findCorruption(error);
    if (hasDataMoved) {
      LOG.warn("{} starts again: {}", self.name(), error.getMessage());
    } else if (cause == null) {
      haltProcess(error);
    }
    corruption = cause;
    wakeUps.release();
  }

  private void stopServer() {
    stopRequested = true;
    wakeUps.release();
    stopped.completeOnTimeout(false, SHUTDOWN_TIMEOUT_MS, TimeUnit.MILLISECONDS).join();
    STDERR.drainQueue();
  }

  private static @Nullable CorruptLogException findCorruption(@Nullable Throwable error) {
    if (error == null) {
      return null;
    }
    return error instanceof CorruptLogException corrupt
        ? corrupt
        : findCorruption(error.getCause());
  }

  /** Skips the shutdown hooks: after a broken invariant, nothing more may be written or sent. */
  public static void haltProcess(Throwable error) {
    try {
      String message = ErrorMessages.describeExpectedError(error);
      if (message != null && Thread.currentThread().getName().equals("main")) {
        System.err.println("leglock: " + message);
      } else {
        LOG.error("halting after a fatal error", error);
      }
      STDERR.drainQueue();
    } finally {
      Runtime.getRuntime().halt(ErrorMessages.EXIT_CODE);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private static void haltWithOwner(long ownerPid) {
    Runnable halt = () -> Runtime.getRuntime().halt(ErrorMessages.EXIT_CODE);
    ProcessHandle.of(ownerPid).ifPresentOrElse(owner -> owner.onExit().thenRun(halt), halt);
  }
}
