package io.leglock.storage.log;

import io.leglock.protocol.codec.Encoder;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileLabel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Replaces the records of a segment that its log has ended, also while the log's owner runs. */
public final class SegmentRewriter {
  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  private final SegmentDirectory segments;
  private final long segment;
  private final long salt;
  private final Path temporary;
  private final Encoder content = new Encoder();
  private long writtenBytes;

  public SegmentRewriter(Path directory, FileLabel label, long segment) throws IOException {
    this.segments = new SegmentDirectory(directory, label);
    this.segment = segment;
    temporary = DurableFiles.getTemporaryPath(segments.getPath(segment));
    // A reader may have read the header of the old file. An ended segment needs no new salt.
    salt =
        Files.notExists(segments.getPath(segment))
            ? SegmentFormat.NO_SALT
            : segments.findSalt(segment).orElse(SegmentFormat.NO_SALT);
    content.writeRaw(segments.encodeHeader(segment, salt), 0, SegmentFormat.getHeaderBytes(salt));
  }

  /** Throws {@link UncheckedIOException} if the temporary file cannot be written. */
  public void addRecord(byte[] record) {
    addFrame(startFrame().writeBytes(record), /* isEnd= */ false);
    if (content.getLength() >= MAX_BUFFERED_BYTES) {
      try {
        writeContent();
      } catch (IOException e) {
        throw new UncheckedIOException("cannot write " + temporary + ": " + e.getMessage(), e);
      }
    }
  }

  /** Stores the added records. A reader or a power loss sees the old file or the new one. */
  public void replaceSegment() throws IOException {
    addFrame(startFrame(), /* isEnd= */ true);
    writeContent();
    DurableFiles.replaceFile(temporary, segments.getPath(segment));
  }

  /** Syncs through the descriptor that wrote, since another one may not report a failed write. */
  private void writeContent() throws IOException {
    if (writtenBytes == 0) {
      Files.deleteIfExists(temporary);
      DurableFiles.createPrivateFile(temporary);
    }
    Files.write(
        temporary, content.toByteArray(), StandardOpenOption.APPEND, StandardOpenOption.SYNC);
    writtenBytes += content.getLength();
    content.clear();
  }

  private static Encoder startFrame() {
    return new Encoder()
        .writeRaw(new byte[SegmentFormat.FRAME_HEADER_BYTES], 0, SegmentFormat.FRAME_HEADER_BYTES);
  }

  private void addFrame(Encoder frame, boolean isEnd) {
    long marker = SegmentFormat.computeMarker(segment, salt, writtenBytes + content.getLength());
    SegmentFormat.writeFrameHeader(frame.getBuffer(), frame.getLength(), marker, isEnd);
    content.writeRaw(frame.getBuffer(), 0, frame.getLength());
  }
}
