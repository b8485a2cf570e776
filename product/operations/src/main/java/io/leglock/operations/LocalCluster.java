package io.leglock.operations;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.RecordFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Proxy;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/**
 * Starts and controls the processes of a cluster on this machine, by name ({@code C0}, {@code
 * V03}). It is thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
  public static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
  private static final int CONNECT_TIMEOUT_MS = 1_000;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration KILL_TIMEOUT = Duration.ofMinutes(1);

  /** Nodes that start within this time of each other start together, before any load. */
  private static final Duration JOINT_START_PERIOD = Duration.ofSeconds(20);

  private final ClusterDirectory directory;
  private final boolean ownsProcesses;
  private final Watchdog watchdog;
  private final Map<String, ServerProcess> processes = new ConcurrentHashMap<>();
  private final ClusterConfig config;
  private @Nullable AdminClient adminClient;

  private LocalCluster(ClusterDirectory directory, boolean ownsProcesses) {
    this.directory = directory;
    this.ownsProcesses = ownsProcesses;
    config = directory.readConfigOrFallback();
    watchdog = new Watchdog();
  }

  /** Provisions a loopback cluster in {@code root} and opens it, with no process started. */
  public static LocalCluster create(Path root, ClusterSpec spec) {
    ClusterDirectory directory = new ClusterDirectory(root);
    Provisioner.provisionLocal(directory, spec);
    return open(directory);
  }

  /** The processes that the result starts end with {@link #close}, or with this JVM. */
  public static LocalCluster open(ClusterDirectory directory) {
    return new LocalCluster(directory, true);
  }

  /** The processes that the result starts outlive this JVM. */
  public static LocalCluster openDetached(ClusterDirectory directory) {
    return new LocalCluster(directory, false);
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public String getAdminToken() {
    return directory.readAdminToken();
  }

  public synchronized AdminClient getAdminClient() {
    if (adminClient == null) {
      adminClient = new AdminClient(directory, config);
    }
    return adminClient;
  }

  public Path getDataDirectory(String name) {
    return directory.getDataDirectory(config.getProcess(name));
  }

  /** Returns the names of all processes, coordinator nodes first. */
  public List<String> listNames() {
    return config.listProcesses().stream().map(ProcessConfig::name).toList();
  }

  /** Starts the needed processes that are down, and waits until all but drained ones are ready. */
  public void startAll() {
    List<String> names =
        config.listProcesses().stream().filter(this::isNeeded).map(ProcessConfig::name).toList();
    names.forEach(this::start);
    awaitReady(names.stream().filter(name -> !config.getProcess(name).drained()).toList());
  }

  /** Returns whether {@code process} is not drained, or may still vote with its data here. */
  public boolean isNeeded(ProcessConfig process) {
    return !process.drained()
        || (Files.exists(directory.getDataDirectory(process))
            && RecordFile.ofHost(directory)
                .findValidRecord(config.clusterId())
                .filter(stored -> mayVote(stored, process))
                .isPresent());
  }

  /** A crash can leave {@code stored} older than the file that marks {@code node} as drained. */
  private static boolean mayVote(ConfigRecord stored, ProcessConfig node) {
    return stored.config().coordinators().stream()
        .anyMatch(known -> known.name().equals(node.name()) && stored.transition().isNeeded(known));
  }

  /** Returns whether this directory has the PID file or the data of process {@code name}. */
  public boolean hasRunHere(String name) {
    return Files.exists(directory.getPidFile(name)) || Files.exists(getDataDirectory(name));
  }

  /** Throws unless each process has run here, or its host has an address of this machine. */
  public void requireOwnHost(Collection<String> names) {
    for (String name : names) {
      String host = config.getProcess(name).host();
      if (!hasRunHere(name) && !hasLocalAddress(host)) {
        throw new ClusterException(
            "%s has the host %s, which is no address of this machine: run the command there, or add --host %s if this is that host"
                .formatted(name, host, host));
      }
    }
  }

  private static boolean hasLocalAddress(String host) {
    try {
      for (InetAddress address : InetAddress.getAllByName(host)) {
        if (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      return false;
    }
  }

  /** Throws if another directory, host or supervisor runs one of the processes. */
  public void requireNoForeignProcess(Collection<String> names) {
    for (String name : names) {
      if (isHttpPortOpen(name) && !isRunning(name) && getAdminClient().isListening(name)) {
        throw new ClusterException(
            "%s already runs at %s, but was not started from %s: run the command where it was, or use its supervisor"
                .formatted(name, config.getHttpUrl(config.getProcess(name)), directory));
      }
    }
  }

  /** Sets the release from which process {@code name} starts the next time. */
  public void setInstallation(String name, Installation installation) {
    getProcess(name).setInstallation(installation);
  }

  /** Starts a process unless it runs. It does not wait for readiness. */
  public void start(String name) {
    Instant earlierTime = Instant.now().minus(JOINT_START_PERIOD);
    boolean isClusterRunning =
        config.coordinators().stream()
            .anyMatch(node -> getProcess(node.name()).isRunningSince(earlierTime));
    getProcess(name).start(ownsProcesses ? watchdog : null, isClusterRunning);
  }

  /**
   * Waits until the processes can serve groups. Throws at once if one exits unexpectedly, or
   * reports a stopped shard or a config rollback.
   */
  public void awaitReady(Collection<String> names) {
    awaitCondition(
        names,
        "ready",
        name -> {
          boolean isReady = getAdminClient().isReady(name);
          if (!isReady) {
            requireNoStoppedShard(names);
          }
          return isReady;
        });
  }

  private void requireNoStoppedShard(Collection<String> names) {
    List<ProcessConfig> nodes =
        names.stream().map(config::getProcess).filter(ProcessConfig::isCoordinator).toList();
    ClusterHealth health = getAdminClient().fetchHealth(nodes, tokenError -> {});
    String problem = health.findConfigRollback();
    problem = problem != null ? problem : health.findShardBelow(ShardHealth.State.WAITING);
    if (problem != null) {
      throw new ClusterException(problem);
    }
  }

  /**
   * Waits until the processes listen, which does not depend on other hosts. An HTTPS client takes
   * CPU time from a starting server, so it checks only ports that were already open, where another
   * program may listen.
   */
  public void awaitListening(Collection<String> names) {
    List<String> alreadyOpen = names.stream().filter(this::isHttpPortOpen).toList();
    awaitCondition(
        names,
        "listening",
        name ->
            alreadyOpen.contains(name) ? getAdminClient().isListening(name) : isHttpPortOpen(name));
  }

  private boolean isHttpPortOpen(String name) {
    ProcessConfig process = config.getProcess(name);
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(process.host(), process.httpPort()), CONNECT_TIMEOUT_MS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill(String name) {
    killAll(List.of(name));
  }

  /** Sends SIGKILL to all of {@code names} before it waits for their exits. */
  public void killAll(Collection<String> names) {
    names.forEach(name -> getProcess(name).requestExit(true));
    awaitExit(names, KILL_TIMEOUT);
  }

  /** Sends SIGTERM, on which a node hands its leaderships away, and waits for the exit. */
  public void stop(String name) {
    stopAll(List.of(name));
  }

  public void stopAll() {
    stopAll(listNames());
  }

  /** Stops the gateways, then the nodes, then the venues, so that each finishes its open groups. */
  public void stopAll(Collection<String> names) {
    terminateAll(names.stream().filter(name -> config.getProcess(name).isGateway()).toList());
    terminateAll(names.stream().filter(name -> config.getProcess(name).isCoordinator()).toList());
    terminateAll(names);
  }

  public void pause(String name) {
    findPid(name).ifPresent(pid -> watchdog.sendSignal("STOP", pid));
  }

  /** Pauses the processes together, and returns once Linux shows all their threads as stopped. */
  public void pauseAll(List<String> names) {
    names.forEach(this::pause);
    for (String name : names) {
      findPid(name).ifPresent(LocalCluster::waitUntilStopped);
    }
  }

  /** A signal takes effect only once a thread of its target gets a core. */
  private static void waitUntilStopped(long pid) {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
    while (hasRunningThread(pid) && System.nanoTime() < deadlineNs) {
      LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(100));
    }
  }

  private static boolean hasRunningThread(long pid) {
    Path tasks = Path.of("/proc", Long.toString(pid), "task");
    try (Stream<Path> threads = Files.list(tasks)) {
      for (Path thread : threads.toList()) {
        String status = Files.readString(thread.resolve("stat"));
        // A thread in a disk wait stops before it runs any more of the program.
        if ("TDZ".indexOf(status.charAt(status.lastIndexOf(')') + 2)) < 0) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      return Files.exists(tasks);
    }
  }

  public void resume(String name) {
    findPid(name).ifPresent(pid -> watchdog.sendSignal("CONT", pid));
  }

  /** Kills a process and deletes its data directory, as a disk failure would. */
  public void killAndEraseDisk(String name) {
    kill(name);
    IoUtil.delete(getDataDirectory(name).toFile(), false);
  }

  public boolean isRunning(String name) {
    return findPid(name).isPresent();
  }

  public OptionalLong findPid(String name) {
    return getProcess(name).findHandle().stream().mapToLong(ProcessHandle::pid).findFirst();
  }

  /** Returns user plus system time, summed over the restarts that this object made. */
  public Duration getCpuTime(String name) {
    return getProcess(name).getCpuTime();
  }

  /** Describes each process that this object started and that is down without its request. */
  public List<String> listUnexpectedExits() {
    return listUnexpectedExits(listNames());
  }

  private List<String> listUnexpectedExits(Collection<String> names) {
    return names.stream()
        .map(name -> getProcess(name).findUnexpectedExit())
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public void close() {
    // An interrupted caller still waits, since it may delete the directory next.
    boolean interrupted = Thread.interrupted();
    try (watchdog) {
      if (ownsProcesses) {
        killAll(listNames());
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private ServerProcess getProcess(String name) {
    return processes.computeIfAbsent(
        name.toUpperCase(Locale.ROOT), key -> new ServerProcess(directory, config.getProcess(key)));
  }

  private void terminateAll(Collection<String> names) {
    for (String name : names) {
      getProcess(name).requestExit(false);
      resume(name);
    }
    try {
      awaitExit(names, STOP_TIMEOUT);
    } catch (ClusterException timeout) {
      killAll(names);
    }
  }

  private void awaitExit(Collection<String> names, Duration timeout) {
    Polling.waitUntilClear(
        timeout,
        () ->
            names.stream()
                .filter(name -> !getProcess(name).hasExited())
                .findFirst()
                .map(name -> name + " still runs")
                .orElse(null));
  }

  private void awaitCondition(
      Collection<String> names, String description, Predicate<String> condition) {
    Deque<String> pending = new ArrayDeque<>(names);
    Polling.waitUntilClear(
        READY_TIMEOUT,
        () -> {
          while (!pending.isEmpty() && condition.test(pending.getFirst())) {
            pending.removeFirst();
          }
          List<String> exits = listUnexpectedExits(names);
          if (!exits.isEmpty()) {
            throw new ClusterException(exits.get(0));
          }
          return pending.isEmpty()
              ? null
              : "%s is not %s: see `leglock cluster status` and %s"
                  .formatted(
                      pending.getFirst(), description, directory.getLogFile(pending.getFirst()));
        });
  }
}
