package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Outcomes survive every way in which a process can lose its memory or its disk. */
class RestartEndToEndTest {
  @Test
  void keepsOutcomesAcrossRestartsAndCorruption(@TempDir Path root) throws IOException {
    try (CliCluster cluster = new CliCluster(root)) {
      cluster.runCommand("cluster up " + CliCluster.SIZE_OPTIONS);
      try (BackgroundLoad load = new BackgroundLoad(cluster.directory)) {
        load.awaitCommits();

        cluster.killProcesses("C0", "C1", "C2", "V00");
        JsonNode status = cluster.fetchStatus();
        load.recordInterruptedGroups();
        assertThat(status.at("/shards/0/state").asText()).isEqualTo("WAITING");
        assertThat(status.at("/shards/0/problems").toString()).contains("C1 is down", "cluster up");
        assertThat(status.at("/processes/0/pid").isNull()).isTrue();
        cluster.runCommand("cluster up");
        assertThat(cluster.fetchStatus().at("/processes/4/pid").asLong())
            .isPositive()
            .isEqualTo(status.at("/processes/4/pid").asLong());
        load.awaitCommits();

        cluster.runCommand("cluster down");
        assertThat(cluster.fetchStatus().findValues("pid")).hasSize(5).allMatch(JsonNode::isNull);
        load.recordInterruptedGroups();
        corruptFirstSegment(root.resolve("data/C1/log-0"));
        corruptFirstSegment(root.resolve("data/V01/ledger"));
        cluster.runCommand("cluster up");
        assertThat(root.resolve("data/C1/corrupt-0").toFile().list()).containsExactly("log-0");
        assertThat(root.resolve("data/V01"))
            .isDirectoryRecursivelyContaining("glob:**/corrupt-*/ledger");
        load.awaitCommits();

        load.stopLoad();
        load.assertOutcomesUnchanged(0, 1, 2);
      }
    }
  }

  /** Overwrites the start of the first frames, which were synced long before the last. */
  private static void corruptFirstSegment(Path logDirectory) throws IOException {
    try (Stream<Path> files = Files.list(logDirectory)) {
      Path segment =
          files.filter(file -> file.toFile().length() > 0).sorted().findFirst().orElseThrow();
      byte[] garbage = new byte[4_096];
      new Random(1).nextBytes(garbage);
      try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
        channel.write(ByteBuffer.wrap(garbage), 64);
      }
    }
  }
}
