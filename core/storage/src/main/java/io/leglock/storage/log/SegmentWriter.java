package io.leglock.storage.log;

import static io.leglock.storage.log.SegmentFormat.FRAME_HEADER_BYTES;

import io.leglock.protocol.codec.Encoder;
import java.io.IOException;
import java.util.List;

/** Repairs the end of a log, then turns writes into synced frames. One thread uses it. */
final class SegmentWriter {
  /** The segments on disk, and the size of the frames in the last. */
  record SyncedRange(long firstSegment, long lastSegment, long lastSegmentBytes) {}

  private static final byte[] BLANK_FRAME_HEADER = new byte[FRAME_HEADER_BYTES];

  private final FileSegmentSink sink;
  private final Encoder frame = new Encoder().writeRaw(BLANK_FRAME_HEADER, 0, FRAME_HEADER_BYTES);
  private long firstSegment;
  private long lastSegment;
  private long salt;
  private long offset;
  private boolean isSealed = true;

  SegmentWriter(FileSegmentSink sink) throws IOException {
    this.sink = sink;
    List<Long> segments = new LogReader(sink.segments).listSegments();
    if (segments.isEmpty()) {
      createSegment(0);
      return;
    }
    firstSegment = segments.get(0);
    lastSegment = segments.get(segments.size() - 1);
    SegmentReader.Extent extent =
        new SegmentReader(sink.segments, lastSegment, null).readSegment(true);
    salt = sink.segments.validateHeader(lastSegment);
    offset = extent.byteCount();
    isSealed = extent.isSealed();
    // This also syncs: a killed process can leave a valid frame that is only in a cache.
    sink.resumeSegment(lastSegment, offset);
    if (extent.isEnded()) {
      createSegment(lastSegment + 1);
    }
  }

  SyncedRange getSyncedRange() {
    return new SyncedRange(firstSegment, lastSegment, offset);
  }

  int getHeaderBytes() {
    return SegmentFormat.getHeaderBytes(salt);
  }

  int getPayloadBytes() {
    return frame.getLength() - FRAME_HEADER_BYTES;
  }

  void addRecords(Encoder records) {
    frame.writeRaw(records.getBuffer(), 0, records.getLength());
  }

  /** Writes and syncs the added records as one frame. */
  void writeFrame(boolean isSegmentEnd) throws IOException {
    long marker = SegmentFormat.computeMarker(lastSegment, salt, offset);
    SegmentFormat.writeFrameHeader(frame.getBuffer(), frame.getLength(), marker, isSegmentEnd);
    sink.appendBytes(frame.getBuffer(), frame.getLength());
    offset += frame.getLength();
    isSealed = isSegmentEnd || getPayloadBytes() == 0;
    frame.clear().writeRaw(BLANK_FRAME_HEADER, 0, FRAME_HEADER_BYTES);
    if (isSegmentEnd) {
      createSegment(lastSegment + 1);
    }
  }

  /** Writes an empty frame behind the last records, so that damage to them is not a torn tail. */
  void sealRecords() throws IOException {
    if (!isSealed) {
      writeFrame(false);
    }
  }

  /** Deletes in ascending order, so that a crash leaves consecutive segment numbers. */
  void deleteSegmentsBefore(long segment) throws IOException {
    for (; firstSegment < segment; firstSegment++) {
      sink.deleteSegment(firstSegment);
    }
  }

  private void createSegment(long segment) throws IOException {
    salt = sink.createSalt();
    sink.createSegment(segment, sink.segments.encodeHeader(segment, salt));
    lastSegment = segment;
    offset = SegmentFormat.HEADER_BYTES;
  }
}
