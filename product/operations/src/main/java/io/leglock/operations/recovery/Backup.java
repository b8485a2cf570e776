package io.leglock.operations.recovery;

import io.leglock.operations.ClusterException;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.client.HistoryPath;
import io.leglock.protocol.message.client.RecoveryReply;
import io.leglock.protocol.message.client.ShardControls;
import io.leglock.runtime.control.RecordFile;
import io.leglock.storage.disk.DurableFiles;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A directory with one gzip file for each shard. docs/storage.md has the format. */
public record Backup(Path directory, String clusterId) {
  private static final int FORMAT_VERSION = 3;

  private static final int FIRST_VERSION_WITH_CONFIG = 2;
  private static final int FIRST_VERSION_WITH_SEQUENCE = 3;

  private static final int BUFFER_BYTES = 64 << 10;

  /**
   * What a shard's file has besides its outcomes.
   *
   * @param endSequence follows those outcomes, and the sequence numbers that are known to have none
   * @param history the entries that produced {@code controls}
   */
  record Summary(ShardControls controls, long endSequence, HistoryPath history) {}

  /**
   * Copies {@code shard}, which must not be stopped. Its file has its name only once it is complete
   * and durable.
   */
  public void saveShard(ShardClient shard) throws IOException {
    DurableFiles.createPrivateDirectories(directory.toAbsolutePath());
    Path file = getFile(shard.index());
    if (DurableFiles.exists(file)) {
      throw new ClusterException(file + " exists: give each backup a new directory");
    }
    RecoveryReply state = readServingState(shard);
    Path partialFile = DurableFiles.createPrivateFile(Path.of(file + ".partial"));
    try (DataOutputStream out =
        new DataOutputStream(
            new GZIPOutputStream(Files.newOutputStream(partialFile), BUFFER_BYTES))) {
      out.writeUTF(formatHeader(FORMAT_VERSION, shard.index()));
      writeBlock(
          out,
          new Encoder()
              .write(state.controls())
              .writeLong(state.pendingSequence())
              .write(state.history()));
      shard.readOutcomes(groups -> writeBlock(out, new Encoder().writeList(groups)));
      writeBlock(out, new Encoder());
    }
    readServingState(shard);
    DurableFiles.syncPath(partialFile);
    DurableFiles.replaceFile(partialFile, file);
  }

  private static RecoveryReply readServingState(ShardClient shard) {
    RecoveryReply state = shard.readState();
    ShardStop stop = state.stop();
    if (stop != null) {
      throw new ClusterException(
          "the backup would lack outcomes, because " + stop.describeShard(shard.index()));
    }
    return state;
  }

  /** Throws if the file is not of {@code shard}, or at its end if it is damaged. */
  Summary readFile(int shard, Consumer<List<FinalGroup>> pageConsumer) {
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

  private static void writeBlock(DataOutputStream out, Encoder block) {
    try {
      byte[] bytes = block.toByteArray();
      out.writeInt(bytes.length);
      out.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String formatHeader(int version, int shard) {
    return "leglock backup " + version + ", cluster " + clusterId + ", shard " + shard;
  }

  private Path getFile(int shard) {
    return directory.resolve("shard-" + shard + ".gz");
  }
}
