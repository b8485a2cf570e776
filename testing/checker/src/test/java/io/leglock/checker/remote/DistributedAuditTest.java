package io.leglock.checker.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.checker.GeneratedRun;
import io.leglock.checker.partition.AuditInput;
import io.leglock.checker.partition.Resources;
import io.leglock.checker.result.Count;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DistributedAuditTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Credentials CREDENTIALS = new Credentials("token", null);

  private final GeneratedRun run = new GeneratedRun();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<InetSocketAddress> checkers = new ArrayList<>();
  private final List<Future<PartialResult>> results = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void stopExecutor() {
    executor.shutdownNow();
  }

  private void startCheckers(
      int checkerCount, int senderCount, Duration timeout, Resources resources) throws IOException {
    List<ServerSocket> probes = new ArrayList<>();
    while (probes.size() < checkerCount) {
      probes.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
    }
    for (ServerSocket probe : probes) {
      checkers.add((InetSocketAddress) probe.getLocalSocketAddress());
      probe.close();
    }
    for (int index = 0; index < checkerCount; index++) {
      CheckerServer server = new CheckerServer(checkers, index, senderCount, CREDENTIALS);
      results.add(
          executor.submit(() -> server.runAudit(GeneratedRun.SETTINGS, resources, timeout)));
    }
  }

  private void sendInput(String name, AuditInput input) throws IOException {
    new RecordSender(checkers, name, CREDENTIALS).sendInputs(List.of(input), TIMEOUT);
  }

  @Test
  void mergesToTheResultOfALocalAuditAndNeedsEveryPart() throws Exception {
    startCheckers(3, 2, TIMEOUT, Resources.createDefault(directory));
    sendInput("load", run.getHistory());
    sendInput("venues", run.getLedger());
    List<Path> files = new ArrayList<>();
    for (Future<PartialResult> result : results) {
      Path file = directory.resolve("part-" + files.size());
      result.get().write(file);
      files.add(file);
      assertThat(result.get().result().getCount(Count.GROUPS)).isBetween(1_500L, 1_850L);
    }

    run.assertResult(PartialResult.mergeFiles(files).result());
    assertThatThrownBy(() -> PartialResult.mergeFiles(files.subList(0, 2)))
        .hasMessage("the results of checkers [2] are missing");
    assertThatThrownBy(() -> PartialResult.mergeFiles(List.of(files.get(0), files.get(0))))
        .hasMessageContaining("repeats the result of checker 0");
    new PartialResult(2, 3, List.of("load"), GeneratedRun.SETTINGS, results.get(2).get().result())
        .write(files.get(2));
    assertThatThrownBy(() -> PartialResult.mergeFiles(files))
        .hasMessageContaining("other checkers, senders or settings");
  }

  @Test
  void rejectsEmptyOrTruncatedPartialResult() throws Exception {
    Path file = Files.createFile(directory.resolve("part-0"));
    assertThatThrownBy(() -> PartialResult.mergeFiles(List.of(file)))
        .hasMessage(file + " is empty: its checker failed or has not finished");

    Files.write(file, new byte[] {0x1f});
    assertThatThrownBy(() -> PartialResult.mergeFiles(List.of(file)))
        .hasMessage(file + " is truncated");
  }

  @Test
  void refusesWrongTokenPositionAndRepeatedSenderWithoutFailing() throws Exception {
    startCheckers(1, 2, TIMEOUT, Resources.createDefault(directory));

    assertThatThrownBy(
            () ->
                new RecordSender(checkers, "load", new Credentials("other", null))
                    .sendInputs(List.of(), TIMEOUT))
        .hasMessageContaining("the token is wrong");
    assertThatThrownBy(
            () ->
                new RecordSender(Collections.nCopies(2, checkers.get(0)), "load", CREDENTIALS)
                    .sendInputs(List.of(), TIMEOUT))
        .hasMessageContaining("this is index 0 of 1 checkers");
    sendInput("load", run.getHistory());
    assertThatThrownBy(() -> sendInput("load", run.getHistory()))
        .hasMessageContaining("sender load has already connected");
    sendInput("venues", run.getLedger());
    run.assertResult(results.get(0).get().result());
  }

  @Test
  void failsIfASenderStopsBeforeItsEndMarker() throws IOException {
    startCheckers(1, 1, TIMEOUT, Resources.createDefault(directory));

    assertThatThrownBy(
            () ->
                sendInput(
                    "load",
                    partitioner -> {
                      run.getHistory().readInto(partitioner);
                      throw new IOException("read error");
                    }))
        .hasMessage("read error");
    assertThatThrownBy(results.get(0)::get)
        .hasMessageContaining("sender load: the stream is truncated");
  }

  @Test
  void failsIfASenderNeverConnects() throws IOException {
    startCheckers(1, 2, Duration.ofMillis(100), Resources.createDefault(directory));

    assertThatThrownBy(results.get(0)::get).hasMessageContaining("0 of 2 senders had connected");
  }

  @Test
  void failsIfItsShareExceedsTheDiskLimit() throws IOException {
    startCheckers(1, 1, TIMEOUT, new Resources(directory, 0, 200_000));
    sendInput("load", run.getHistory());

    assertThatThrownBy(results.get(0)::get).hasMessageContaining("use more checkers");
  }

  @Test
  void requiresTlsOffLoopback() {
    InetSocketAddress remote = InetSocketAddress.createUnresolved("checker.invalid", 1);

    assertThatThrownBy(() -> CREDENTIALS.requireSecureAddress(remote))
        .hasMessageContaining("TLS is required");
    assertThatThrownBy(() -> CREDENTIALS.requireSecureAddress(new InetSocketAddress(1)))
        .hasMessageContaining("TLS is required");
  }
}
