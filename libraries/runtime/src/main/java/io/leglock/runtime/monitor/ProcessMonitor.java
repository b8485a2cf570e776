package io.leglock.runtime.monitor;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.cluster.OverdueLock;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.Quarantine;
import io.leglock.storage.log.FileLog;
import io.leglock.transport.ServerCredentials;
import io.leglock.transport.TlsErrors;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples one process, on a thread of its own. */
public final class ProcessMonitor implements AutoCloseable {
  /** The period that {@link #listRecentCounts} covers. */
  public static final int WINDOW_SECONDS = 10;

  private static final Logger LOG = LoggerFactory.getLogger(ProcessMonitor.class);

  /**
   * The events that the Prometheus rules use. The series of others appear with their first event.
   */
  private static final List<String> ALERT_EVENTS =
      List.of(
          "archive_page_repaired",
          "raft_log_lost",
          "client_memory_limit",
          "client_connection_limit");

  /** The counters that {@link #listRecentCounts} covers. */
  private static final List<String> RECENT_PREFIXES = List.of("groups_", "stage_", "probe");

  private final Metrics metrics;
  private final DelaySampler delaySampler;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("monitor", true));
  private final Deque<Map<Metrics.Series, Long>> countsBySecond =
      new ArrayDeque<>(List.of(Map.of()));

  private final Map<String, StallDetector> stallDetectorsByLog = new ConcurrentSkipListMap<>();
  private volatile @Nullable X509Certificate processCertificate;
  private volatile Supplier<List<LockHistory.Entry>> overdueLocks = List::of;

  public ProcessMonitor(Metrics metrics) {
    this.metrics = metrics;
    ALERT_EVENTS.forEach(event -> metrics.getCounter("events", "event", event));
    repeatEverySecond(this::advanceWindow);
    delaySampler = new DelaySampler(metrics, System::nanoTime);
    repeatTask(delaySampler::takeSamples, DelaySampler.INTERVAL_NS);
  }

  private void repeatEverySecond(Runnable task) {
    repeatTask(task, TimeUnit.SECONDS.toNanos(1));
  }

  /** Runs {@code task} now and after each interval. A failure is logged and stops nothing. */
  private void repeatTask(Runnable task, long intervalNs) {
    Runnable guardedTask =
        () -> {
          try {
            task.run();
          } catch (RejectedExecutionException e) {
            LOG.debug("a watched thread has stopped", e);
          } catch (RuntimeException e) {
            LOG.warn("a monitoring task failed: {}", e.toString());
          }
        };
    var unused = timer.scheduleWithFixedDelay(guardedTask, 0, intervalNs, TimeUnit.NANOSECONDS);
  }

  public void watchOverdueLocks(
      Path historyFile, FileLabel label, Supplier<List<OverdueLock>> drainChanges) {
    LockHistory history = new LockHistory(historyFile, label);
    overdueLocks = history::listEntries;
    repeatEverySecond(() -> history.recordChanges(drainChanges.get(), System.currentTimeMillis()));
  }

  public List<LockHistory.Entry> listOverdueLocks() {
    return overdueLocks.get();
  }

  public void watchLog(String logName, FileLog log, Executor actorThread) {
    // An actor that syncs its own small writes makes progress without the writer thread.
    watchThread(logName + " writer", log::runWriterProbe);
    delaySampler.addThread(logName, actorThread);
    delaySampler.addLog(logName, log::getSyncDelayNs);
    StallDetector detector = new StallDetector(log, actorThread);
    stallDetectorsByLog.put(logName, detector);
    repeatEverySecond(
        () -> {
          detector.sendProbe();
          metrics.getGauge("log_stalled", "log", logName).set(detector.isStalled() ? 1 : 0);
          metrics.getGauge("log_full", "log", logName).set(log.hasSpaceForNewWork() ? 0 : 1);
        });
  }

  /** Like {@link #watchThread}, and also samples the delay of a thread that groups wait for. */
  public void watchTradingThread(String name, Executor thread) {
    watchThread(name, thread);
    delaySampler.addThread(name, thread);
  }

  /** Fails readiness while {@code thread}, which owns no log, runs no task. */
  public void watchThread(String name, Executor thread) {
    StallDetector detector = new StallDetector(null, thread);
    stallDetectorsByLog.put(name, detector);
    repeatEverySecond(
        () -> {
          metrics.getGauge("thread_stalled", "thread", name).set(detector.isStalled() ? 1 : 0);
          detector.sendProbe();
        });
  }

  /** Returns a fault that the actors cannot report themselves. */
  public Optional<String> findWaitReason() {
    return stallDetectorsByLog.entrySet().stream()
        .filter(entry -> entry.getValue().isStalled())
        .findFirst()
        .map(
            entry ->
                "the disk or the thread of %s has made no progress for over %d s"
                    .formatted(entry.getKey(), StallDetector.MAX_FAILED_PROBES))
        .or(this::findCertificateError);
  }

  private Optional<String> findCertificateError() {
    X509Certificate certificate = processCertificate;
    try {
      if (certificate != null) {
        certificate.checkValidity();
      }
      return Optional.empty();
    } catch (CertificateException e) {
      return Optional.of(TlsErrors.describeFailure(e));
    }
  }

  /**
   * Publishes which venues are closed, with the HTTP address under which Prometheus scrapes each.
   */
  public void watchSchedules(
      Supplier<ClusterConfig> configSource, Supplier<AccessPolicy> policySource) {
    Map<String, AtomicLong> gaugeByVenue = new HashMap<>();
    repeatEverySecond(
        () -> {
          ClusterConfig config = configSource.get();
          for (ProcessConfig venue : config.venues()) {
            String address = URI.create(config.getHttpUrl(venue)).getAuthority();
            AtomicLong gauge =
                metrics.getGauge("venue_closed", "venue", venue.name(), "address", address);
            AtomicLong previousGauge = gaugeByVenue.put(venue.name(), gauge);
            if (previousGauge != null && !previousGauge.equals(gauge)) {
              previousGauge.set(0);
            }
            gauge.set(
                policySource.get().getSchedule(venue.getIndex()).isOpen(System.currentTimeMillis())
                    ? 0
                    : 1);
          }
        });
  }

  public void watchDiskSpace(Path directory) {
    repeatEverySecond(new DiskSpaceSampler(directory, metrics)::sampleSpace);
  }

  /**
   * Counts the quarantine directories in {@code dataDirectory} and its archive and logs, which only
   * an operator deletes.
   */
  public void watchQuarantines(Path dataDirectory) {
    repeatEverySecond(
        () -> {
          try {
            List<Path> quarantines = Quarantine.listDirectories(dataDirectory);
            int count = quarantines.size();
            for (Path entry : DurableFiles.listEntries(dataDirectory)) {
              if (Files.isDirectory(entry)
                  && Files.isReadable(entry)
                  && !quarantines.contains(entry)) {
                count += Quarantine.listDirectories(entry).size();
              }
            }
            metrics.getGauge("quarantined_files").set(count);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /**
   * Reloads {@code credentials} when their files change, and reports those in use.
   *
   * @throws IllegalArgumentException if {@code certificateFile} is not valid now
   */
  public void watchCertificates(Path certificateFile, ServerCredentials credentials) {
    recordCertificates(credentials);
    Optional<String> error = findCertificateError();
    if (error.isPresent()) {
      throw new IllegalArgumentException(certificateFile + ": " + error.get());
    }
    repeatEverySecond(
        () -> {
          credentials.reloadChangedFiles();
          recordCertificates(credentials);
        });
  }

  private void recordCertificates(ServerCredentials credentials) {
    processCertificate = credentials.getCertificate();
    recordExpiry("process", credentials.getCertificate());
    recordAuthority("ca", credentials.getAuthority(/* isCoordinator= */ true));
    recordAuthority("venue-ca", credentials.getAuthority(/* isCoordinator= */ false));
  }

  /** A renewal keeps a CA's key, so all processes of a cluster report one checksum. */
  private void recordAuthority(String label, X509Certificate certificate) {
    recordExpiry(label, certificate);
    CRC32C checksum = new CRC32C();
    checksum.update(certificate.getPublicKey().getEncoded());
    metrics.getGauge("ca_key_checksum", "certificate", label).set(checksum.getValue());
  }

  private void recordExpiry(String label, X509Certificate certificate) {
    metrics
        .getGauge("certificate_expiry_timestamp_seconds", "certificate", label)
        .set(certificate.getNotAfter().toInstant().getEpochSecond());
  }

  /**
   * Returns the increase of each counter of groups, stages or probes that grew within the window.
   */
  public synchronized List<NodeStatus.Sample> listRecentCounts() {
    List<NodeStatus.Sample> increases = new ArrayList<>();
    readCounts()
        .forEach(
            (series, count) -> {
              long increase = count - countsBySecond.getFirst().getOrDefault(series, 0L);
              if (increase > 0) {
                increases.add(NodeStatus.createSample(series, increase));
              }
            });
    return increases;
  }

  public synchronized void advanceWindow() {
    countsBySecond.add(readCounts());
    if (countsBySecond.size() > WINDOW_SECONDS) {
      countsBySecond.removeFirst();
    }
  }

  private Map<Metrics.Series, Long> readCounts() {
    Map<Metrics.Series, Long> counts = new HashMap<>();
    metrics.forEach(
        (series, count) -> {
          if (RECENT_PREFIXES.stream().anyMatch(series.name()::startsWith)) {
            counts.put(series, count);
          }
        });
    return counts;
  }

  @Override
  public void close() {
    timer.shutdown();
  }
}
