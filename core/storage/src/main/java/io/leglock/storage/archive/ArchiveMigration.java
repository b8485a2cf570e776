package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.MarkerFile;
import io.leglock.storage.disk.Quarantine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Labels the files of an earlier release's archive, and quarantines those whose content contradicts
 * their name. Offsets and index runs stay valid. It can be interrupted and repeated.
 */
public final class ArchiveMigration {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveMigration.class);
  private static final Pattern FILE_NAME =
      Pattern.compile("(shard-(\\d{1,9})(?:\\.\\d{4}-\\d\\d-\\d\\d)?)(\\.[a-z]+)");
  private static final int WRITE_BYTES = 1 << 20;

  private final Path path;
  private final FileLabel label;
  private final int shardCount;
  private final String partitionName;
  private final int shard;

  private ArchiveMigration(Path path, Matcher name, FileLabel clusterLabel, int shardCount) {
    this.path = path;
    this.shardCount = shardCount;
    partitionName = name.group(1);
    shard = Integer.parseInt(name.group(2));
    label = clusterLabel.resolve(partitionName);
  }

  public static void labelFiles(Path directory, FileLabel clusterLabel, int shardCount)
      throws IOException {
    for (Path file : DurableFiles.listEntries(directory)) {
      Matcher name = FILE_NAME.matcher(String.valueOf(file.getFileName()));
      if (name.matches()) {
        ArchiveMigration migration = new ArchiveMigration(file, name, clusterLabel, shardCount);
        switch (name.group(3)) {
          case ArchiveFiles.GROUP_FILE_SUFFIX -> migration.labelGroupFile();
          case ArchiveFiles.DROP_MARKER_SUFFIX -> migration.labelDropMarker();
          case ArchiveFiles.JOINED_MARKER_SUFFIX ->
              new MarkerFile(file, migration.label).writeValue(0);
          default -> {}
        }
      }
    }
  }

  /** A marker beside its group file stays invalid. The shard's log repeats a real drop. */
  private void labelDropMarker() throws IOException {
    if (Files.size(path) == 0
        && !DurableFiles.exists(
            path.resolveSibling(partitionName + ArchiveFiles.GROUP_FILE_SUFFIX))) {
      new MarkerFile(path, label).writeValue(0);
    }
  }

  private void labelGroupFile() throws IOException {
    Path temporary = DurableFiles.getTemporaryPath(path);
    boolean isOwnFile;
    try (FileChannel file = FileChannel.open(path)) {
      RecordCursor.ByteSource source = (offset, bytes) -> FileAccess.readBytes(file, offset, bytes);
      GroupHeader header = GroupHeader.read(source);
      if (header != null) {
        header.requireKnownVersion(path);
        if (header.version() >= GroupHeader.FIRST_LABELLED_VERSION) {
          return;
        }
      }
      LOGGER.info("upgrading {} to format version {}", path, GroupHeader.VERSION);
      Files.deleteIfExists(temporary);
      try (FileChannel copy =
          DurableFiles.openPrivateFile(
              temporary, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        isOwnFile = (header == null || header.labelHash() == shard) && tryCopyRecords(source, copy);
        if (header != null) {
          byte[] bytes =
              GroupHeader.of(label, header.keyMultiplier(), header.syncedBytes()).encode();
          FileAccess.writeBytes(copy, 0, ByteBuffer.wrap(bytes));
        }
        copy.force(true);
      }
    }
    if (isOwnFile) {
      DurableFiles.replaceFile(temporary, path);
    } else {
      Files.delete(temporary);
      Quarantine.moveFile(path, path + " has groups of another shard or trade date");
    }
  }

  /**
   * Copies each valid record to the same offset, and leaves zeros for damaged ones. Returns false
   * at a record of another partition.
   */
  private boolean tryCopyRecords(RecordCursor.ByteSource source, FileChannel copy)
      throws IOException {
    RecordFormat format = RecordFormat.of(label);
    RecordCursor cursor = RecordCursor.openFile(RecordFormat.UNLABELLED, source);
    Encoder payload = new Encoder();
    Encoder record = new Encoder();
    Encoder chunk = new Encoder();
    long chunkEndOffset = GroupFile.DATA_OFFSET;
    for (Decoder in = cursor.findPayload(); in != null; in = cursor.findPayload()) {
      byte[] bytes = in.readRemainingBytes();
      if (!isOwnGroup(FinalGroup.decodeId(new Decoder(bytes)))) {
        return false;
      }
      format.encodeRecord(payload.clear().writeRaw(bytes, 0, bytes.length), record.clear());
      if (chunkEndOffset + record.getLength() != cursor.getOffset()
          || chunk.getLength() >= WRITE_BYTES) {
        writeChunk(copy, chunk, chunkEndOffset);
      }
      chunk.writeRaw(record.getBuffer(), 0, record.getLength());
      chunkEndOffset = cursor.getOffset();
    }
    writeChunk(copy, chunk, chunkEndOffset);
    return true;
  }

  private boolean isOwnGroup(GroupId id) {
    return ArchiveStore.formatPartitionName(id.computeShard(shardCount), id.epochDay())
        .equals(partitionName);
  }

  private static void writeChunk(FileChannel copy, Encoder chunk, long endOffset)
      throws IOException {
    FileAccess.writeBytes(
        copy,
        endOffset - chunk.getLength(),
        ByteBuffer.wrap(chunk.getBuffer(), 0, chunk.getLength()));
    chunk.clear();
  }
}
