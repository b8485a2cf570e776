package io.leglock.operations.recovery;

import io.leglock.operations.ClusterException;
import io.leglock.operations.ParallelTasks;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.client.HistoryPath;
import io.leglock.protocol.message.client.ShardControls;
import io.leglock.runtime.config.MarketDirectory;
import io.leglock.runtime.config.replication.RecordFile;
import io.leglock.storage.disk.DurableFiles;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;

/** A backup of format version 1 to 3: a directory with one gzip file for each shard. */
public record GzipBackup(Path directory, String clusterId) implements Backup {
  private static final int FORMAT_VERSION = 3;

  private static final int FIRST_VERSION_WITH_CONFIG = 2;
  private static final int FIRST_VERSION_WITH_SEQUENCE = 3;

  private static final int BUFFER_BYTES = 64 << 10;

  public static boolean isStoredIn(Path directory) {
    try {
      return DurableFiles.listEntries(directory).stream()
          .anyMatch(file -> file.getFileName().toString().matches("shard-\\d+\\.gz"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static GzipBackup openVerified(Path directory, String clusterId, int shardCount) {
    GzipBackup backup = new GzipBackup(directory, clusterId);
    ParallelTasks.forEachInput(
        IntStream.range(0, shardCount).boxed().toList(),
        ParallelTasks.CORE_COUNT,
        shard -> backup.readShard(shard, groups -> {}));
    return backup;
  }

  /** Throws if the config or one of its market tables is damaged. Version 1 has neither. */
  public void verifyConfig() {
    List<String> hashes =
        RecordFile.ofDirectory(directory)
            .readRecord(clusterId)
            .map(stored -> stored.config().toCatalog().manifest().listHashes().stream().toList())
            .orElse(List.of());
    MarketDirectory tables = MarketDirectory.ofParent(directory);
    for (String hash : hashes) {
      if (tables.findTable(hash) == null) {
        throw new ClusterException(
            "cannot read %s: it is missing or damaged".formatted(tables.path().resolve(hash)));
      }
    }
  }

  @Override
  public Path getConfigDirectory() {
    return directory;
  }

  /** Throws if the file is not of {@code shard}, or at its end if it is damaged. */
  @Override
  public Summary readShard(int shard, Consumer<List<FinalGroup>> pageConsumer) {
    try (DataInputStream in =
        new DataInputStream(
            new GZIPInputStream(Files.newInputStream(getFile(shard)), BUFFER_BYTES))) {
      String header = in.readUTF();
      String expected = formatHeader(FORMAT_VERSION, shard);
      int version =
          IntStream.rangeClosed(1, FORMAT_VERSION)
              .filter(candidate -> header.equals(formatHeader(candidate, shard)))
              .findFirst()
              .orElse(0);
      if (version == 0) {
        throw new IOException(
            "the header is \"%.100s\": expected \"%s\"".formatted(header, expected));
      }
      if (version >= FIRST_VERSION_WITH_CONFIG
          && Files.notExists(RecordFile.ofDirectory(directory).path())) {
        throw new IOException("the backup has no config file, so it is incomplete");
      }
      Decoder firstBlock = new Decoder(in.readNBytes(in.readInt()));
      ShardControls controls = ShardControls.decode(firstBlock);
      long endSequence = version >= FIRST_VERSION_WITH_SEQUENCE ? firstBlock.readLong() : 0;
      HistoryPath history =
          version >= FIRST_VERSION_WITH_SEQUENCE
              ? HistoryPath.decode(firstBlock)
              : HistoryPath.NONE;
      for (int length = in.readInt(); length != 0; length = in.readInt()) {
        List<FinalGroup> groups = new Decoder(in.readNBytes(length)).readList(FinalGroup::decode);
        for (FinalGroup group : groups) {
          endSequence = Math.max(endSequence, group.sequence() + 1);
        }
        pageConsumer.accept(groups);
      }
      // The stream verifies its checksum at its end.
      if (in.read() >= 0) {
        throw new IOException("data follows the last block");
      }
      return new Summary(controls, endSequence, history);
    } catch (IOException | IllegalArgumentException | MalformedDataException e) {
      throw new ClusterException("cannot read " + getFile(shard) + ": " + e, e);
    }
  }

  private String formatHeader(int version, int shard) {
    return "leglock backup " + version + ", cluster " + clusterId + ", shard " + shard;
  }

  private Path getFile(int shard) {
    return directory.resolve("shard-" + shard + ".gz");
  }
}
