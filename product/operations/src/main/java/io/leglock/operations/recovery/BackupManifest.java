package io.leglock.operations.recovery;

import io.leglock.operations.recovery.BackupFiles.Content;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.client.HistoryPath;
import io.leglock.protocol.message.client.ShardControls;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Describes one link of a {@link BackupChain}.
 *
 * @param linkId a random ID, which tells apart the links of two copies of a chain
 * @param previousLinkId the {@code linkId} of the link before this one, or empty if there is none
 * @param files every other file of the link, starting with that of each shard
 */
record BackupManifest(
    String clusterId,
    String chainId,
    int linkNumber,
    String linkId,
    String previousLinkId,
    long startedAtMs,
    List<ShardPart> shards,
    List<StoredFile> files) {
  static final int FORMAT_VERSION = 4;
  static final String FILE_NAME = "manifest";

  /**
   * The outcomes of one shard between two positions, and its state at {@code endPosition}.
   *
   * @param pendingSequence every group below it has an outcome before {@code endPosition}
   */
  record ShardPart(
      long feedOffset,
      long startPosition,
      long endPosition,
      long pendingSequence,
      ShardControls controls,
      HistoryPath history) {
    static String formatFileName(int shard) {
      return "shard-" + shard + ".outcomes";
    }
  }

  /** {@code name} is relative to the link's directory. */
  record StoredFile(String name, Content content) {}

  /** Returns whether a recovery needs no earlier link. */
  boolean isFull() {
    return shards.stream().allMatch(part -> part.startPosition() == 0);
  }

  byte[] encodeFile() {
    Encoder out = new Encoder().writeInt(FORMAT_VERSION).writeString(clusterId);
    out.writeString(chainId).writeInt(linkNumber).writeString(linkId).writeString(previousLinkId);
    out.writeLong(startedAtMs).writeInt(shards.size());
    for (ShardPart part : shards) {
      out.writeLong(part.feedOffset).writeLong(part.startPosition).writeLong(part.endPosition);
      out.writeLong(part.pendingSequence).write(part.controls).write(part.history);
    }
    out.writeInt(files.size());
    for (StoredFile file : files) {
      out.writeString(file.name)
          .writeLong(file.content.byteCount())
          .writeLong(file.content.checksum());
    }
    return ByteBuffer.allocate(out.getLength() + Integer.BYTES)
        .put(out.getBuffer(), 0, out.getLength())
        .putInt(computeChecksum(out.getBuffer(), out.getLength()))
        .array();
  }

  /** Throws {@link MalformedDataException} if the file is damaged or has another version. */
  static BackupManifest readFile(Path linkDirectory) throws IOException {
    byte[] bytes = Files.readAllBytes(linkDirectory.resolve(FILE_NAME));
    int length = bytes.length - Integer.BYTES;
    if (length <= 0 || ByteBuffer.wrap(bytes).getInt(length) != computeChecksum(bytes, length)) {
      throw new MalformedDataException("it does not match its checksum");
    }
    Decoder in = new Decoder(bytes, 0, length);
    int version = in.readInt();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "its format version is %d: expected %d".formatted(version, FORMAT_VERSION));
    }
    return new BackupManifest(
        in.readString(),
        in.readString(),
        in.readInt(),
        in.readString(),
        in.readString(),
        in.readLong(),
        in.readList(BackupManifest::decodeShardPart),
        in.readList(
            file ->
                new StoredFile(file.readString(), new Content(file.readLong(), file.readLong()))));
  }

  private static ShardPart decodeShardPart(Decoder in) {
    return new ShardPart(
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        ShardControls.decode(in),
        HistoryPath.decode(in));
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
