package io.leglock.storage.log;

import io.leglock.protocol.codec.Encoder;
import io.leglock.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Replaces the records of a segment that its log has ended, also while the log's owner runs. */
public final class SegmentRewriter {
  private final SegmentDirectory segments;
  private final long segment;
  private final Encoder content = new Encoder();

  public SegmentRewriter(Path directory, long segment) {
    this.segments = new SegmentDirectory(directory);
    this.segment = segment;
    content.writeRaw(SegmentFormat.encodeHeader(segment), 0, SegmentFormat.HEADER_BYTES);
  }

  public void addRecord(byte[] record) {
    addFrame(startFrame().writeBytes(record), /* isEnd= */ false);
  }

  /** Stores the added records. A reader or a power loss sees the old file or the new one. */
  public void replaceSegment() throws IOException {
    addFrame(startFrame(), /* isEnd= */ true);
    Path temporary = segments.directory().resolve("rewrite.tmp");
    DurableFiles.syncPath(
        Files.write(DurableFiles.createPrivateFile(temporary), content.toByteArray()));
    Files.move(temporary, segments.getPath(segment), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(segments.directory());
  }

  /** Deletes the segment, which must be the first. */
  public void deleteSegment() throws IOException {
    Files.delete(segments.getPath(segment));
    DurableFiles.syncPath(segments.directory());
  }

  private static Encoder startFrame() {
    return new Encoder()
        .writeRaw(new byte[SegmentFormat.FRAME_HEADER_BYTES], 0, SegmentFormat.FRAME_HEADER_BYTES);
  }

  private void addFrame(Encoder frame, boolean isEnd) {
    long marker = SegmentFormat.computeMarker(segment, content.getLength());
    SegmentFormat.writeFrameHeader(frame.getBuffer(), frame.getLength(), marker, isEnd);
    content.writeRaw(frame.getBuffer(), 0, frame.getLength());
  }
}
