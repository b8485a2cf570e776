package io.leglock.storage.log;

import io.leglock.protocol.codec.Encoder;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileLabel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Replaces the records of a segment that its log has ended, also while the log's owner runs. */
public final class SegmentRewriter {
  private final SegmentDirectory segments;
  private final long segment;
  private final long salt;
  private final Encoder content = new Encoder();

  public SegmentRewriter(Path directory, FileLabel label, long segment) throws IOException {
    this.segments = new SegmentDirectory(directory, label);
    this.segment = segment;
    // A reader may have read the header of the old file. An ended segment needs no new salt.
    salt =
        Files.notExists(segments.getPath(segment))
            ? SegmentFormat.NO_SALT
            : segments.findSalt(segment).orElse(SegmentFormat.NO_SALT);
    content.writeRaw(segments.encodeHeader(segment, salt), 0, SegmentFormat.getHeaderBytes(salt));
  }

  public void addRecord(byte[] record) {
    addFrame(startFrame().writeBytes(record), /* isEnd= */ false);
  }

  /** Stores the added records. A reader or a power loss sees the old file or the new one. */
  public void replaceSegment() throws IOException {
    addFrame(startFrame(), /* isEnd= */ true);
    DurableFiles.replacePrivateFile(segments.getPath(segment), content.toByteArray());
  }

  private static Encoder startFrame() {
    return new Encoder()
        .writeRaw(new byte[SegmentFormat.FRAME_HEADER_BYTES], 0, SegmentFormat.FRAME_HEADER_BYTES);
  }

  private void addFrame(Encoder frame, boolean isEnd) {
    long marker = SegmentFormat.computeMarker(segment, salt, content.getLength());
    SegmentFormat.writeFrameHeader(frame.getBuffer(), frame.getLength(), marker, isEnd);
    content.writeRaw(frame.getBuffer(), 0, frame.getLength());
  }
}
