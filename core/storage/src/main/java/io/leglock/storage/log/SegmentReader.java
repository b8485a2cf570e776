package io.leglock.storage.log;

import static io.leglock.storage.log.SegmentFormat.FRAME_HEADER_BYTES;

import io.leglock.protocol.codec.Decoder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one segment, and distinguishes a torn tail from corruption.
 *
 * <p>A frame is written only after the one before it is synced, and a segment is created only after
 * the end frame of the one before it. So an invalid frame had been synced if any frame header or
 * segment follows it. Otherwise it is the write that a crash interrupted.
 */
final class SegmentReader {
  /**
   * The valid prefix of a segment.
   *
   * @param isEnded whether its last frame is an end frame
   * @param isSealed false if damage to its last record would read as a torn tail
   * @param hasSyncedRecord whether a frame follows a record, which proves that record durable
   */
  record Extent(long byteCount, boolean isEnded, boolean isSealed, boolean hasSyncedRecord) {}

  private static final int BUFFER_BYTES = 32 << 10;

  private final SegmentDirectory source;
  private final long segment;
  private final @Nullable Consumer<Decoder> recordConsumer;
  private byte[] frame = new byte[FRAME_HEADER_BYTES];
  private long salt;
  private long offset;
  private boolean isEnded;
  private boolean endsInsideFrame;
  private boolean isSealed = true;
  private boolean hasSyncedRecord;

  /** With a null {@code recordConsumer}, the reader only verifies the frames. */
  SegmentReader(SegmentDirectory source, long segment, @Nullable Consumer<Decoder> recordConsumer) {
    this.source = source;
    this.segment = segment;
    this.recordConsumer = recordConsumer;
  }

  Extent readSegment(boolean isLastSegment) throws IOException {
    String file = source.getFileName(segment);
    readHeader();
    readFrames();
    long invalidOffset = offset;
    if (!isEnded && !isLastSegment) {
      throw new CorruptLogException(file, offset, "an invalid frame precedes a later segment");
    }
    if (!isEnded && hasLaterMarker()) {
      // A running owner may have written both frames since the first read.
      readFrames();
      if (offset == invalidOffset) {
        throw new CorruptLogException(file, offset, "an invalid frame precedes a later frame");
      }
    }
    if (endsInsideFrame && !source.hasAlignedSize(segment)) {
      throw new CorruptLogException(file, offset, "the file is truncated inside a frame");
    }
    return new Extent(offset, isEnded, isSealed, hasSyncedRecord);
  }

  /** Requires valid frames up to {@code syncedBytes}, or up to the end frame if that is earlier. */
  void verifyPrefix(long syncedBytes) throws IOException {
    readHeader();
    readFrames();
    if (!isEnded && offset < syncedBytes) {
      throw new CorruptLogException(
          source.getFileName(segment), offset, "a synced frame is invalid");
    }
  }

  /** Reads the records of the first frame, if that is valid. */
  void readFirstFrame() throws IOException {
    readHeader();
    try (InputStream in = source.openSegment(segment, offset)) {
      int frameBytes = readFrame(in);
      if (frameBytes >= 0 && recordConsumer != null) {
        SegmentFormat.readRecords(frame, FRAME_HEADER_BYTES, frameBytes, recordConsumer);
      }
    }
  }

  private void readHeader() throws IOException {
    salt = source.validateHeader(segment);
    offset = SegmentFormat.getHeaderBytes(salt);
  }

  private void readFrames() throws IOException {
    try (InputStream in = source.openSegment(segment, offset)) {
      while (!isEnded) {
        int frameBytes = readFrame(in);
        if (frameBytes < 0) {
          return;
        }
        if (recordConsumer != null) {
          SegmentFormat.readRecords(frame, FRAME_HEADER_BYTES, frameBytes, recordConsumer);
        }
        offset += frameBytes;
        hasSyncedRecord |= !isSealed;
        isEnded = SegmentFormat.isEndFrame(frame);
        isSealed = isEnded || frameBytes == FRAME_HEADER_BYTES;
      }
    }
  }

  /** Returns the size of the frame at {@code offset}, or -1 if there is no valid one. */
  private int readFrame(InputStream in) throws IOException {
    int headerBytes = in.readNBytes(frame, 0, FRAME_HEADER_BYTES);
    if (headerBytes < FRAME_HEADER_BYTES) {
      endsInsideFrame = headerBytes > 0;
      return -1;
    }
    int frameBytes =
        SegmentFormat.readFrameBytes(frame, SegmentFormat.computeMarker(segment, salt, offset));
    // The buffer grows with the bytes read, so a damaged length cannot exhaust the heap.
    for (int filledBytes = FRAME_HEADER_BYTES; filledBytes < frameBytes; ) {
      if (filledBytes == frame.length) {
        frame = Arrays.copyOf(frame, 2 * frame.length);
      }
      int readBytes = in.read(frame, filledBytes, Math.min(frameBytes, frame.length) - filledBytes);
      if (readBytes < 0) {
        endsInsideFrame = true;
        return -1;
      }
      filledBytes += readBytes;
    }
    return frameBytes >= 0 && SegmentFormat.hasValidChecksum(frame, frameBytes) ? frameBytes : -1;
  }

  private boolean hasLaterMarker() throws IOException {
    for (long start = offset + 1; ; start += BUFFER_BYTES - Long.BYTES) {
      try (InputStream in = source.openSegment(segment, start)) {
        ByteBuffer window = SegmentFormat.wrapBytes(in.readNBytes(BUFFER_BYTES));
        long startMarker = SegmentFormat.computeMarker(segment, salt, start);
        for (int index = 0; index <= window.limit() - Long.BYTES; index++) {
          if (window.getLong(index) == startMarker + index) {
            return true;
          }
        }
        if (window.limit() < BUFFER_BYTES) {
          return false;
        }
      }
    }
  }
}
