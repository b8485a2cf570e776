package io.leglock.transport;

import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageFraming;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Collects the messages for one peer, and turns them into frames for a single write. */
final class FrameWriter {
  /** The payload length and its CRC32C. */
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  /**
   * A frame ends with the message that reaches this size. The receiver reads its clock and checks
   * its client budget between frames, so the size bounds how stale either can be.
   */
  static final int TARGET_FRAME_BYTES = 16 * 1024;

  private static final int MAX_RETAINED_BYTES = 1 << 20;
  private static final int MIN_RELEASED_BYTES = 4 * 1024;

  private static final VarHandle BIG_ENDIAN_INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final int NO_FRAME = -1;

  /** Whole frames, and at the end at most one open frame, whose header is still unwritten. */
  private Encoder frames = new Encoder();

  private int openFrameOffset = NO_FRAME;
  private int nextFrameOffset;
  private int maxRecentBytes;

  /** Sends a frame of any kind but {@link FrameKind#MESSAGES}. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
  static void writeControlFrame(Channel channel, FrameKind kind, Encodable body) {
    if (!channel.isActive()) {
      return;
    }
    FrameWriter writer = new FrameWriter();
    writer.appendFrame(kind).write(body);
    channel.writeAndFlush(writer.drainFrames(channel.alloc()), channel.voidPromise());
  }

  void appendMessage(Message message) {
    if (frames.getLength() >= nextFrameOffset) {
      startFrame(FrameKind.MESSAGES);
    }
    MessageFraming.writeMessage(message, frames);
  }

  /** Starts a frame of another kind than MESSAGES, and returns the encoder of its body. */
  Encoder appendFrame(FrameKind kind) {
    startFrame(kind);
    nextFrameOffset = 0;
    return frames;
  }

  int getByteCount() {
    return frames.getLength();
  }

  /** Returns a buffer that starts with {@link #getByteCount} bytes of whole frames. */
  byte[] finishFrames() {
    byte[] bytes = frames.getBuffer();
    if (openFrameOffset != NO_FRAME) {
      int length = frames.getLength() - openFrameOffset - HEADER_BYTES;
      int checksum = computeChecksum(bytes, openFrameOffset + HEADER_BYTES, length);
      BIG_ENDIAN_INT.set(bytes, openFrameOffset, length);
      BIG_ENDIAN_INT.set(bytes, openFrameOffset + Integer.BYTES, checksum);
      openFrameOffset = NO_FRAME;
      nextFrameOffset = 0;
    }
    return bytes;
  }

  ByteBuf drainFrames(ByteBufAllocator allocator) {
    ByteBuf copy = allocator.ioBuffer(getByteCount()).writeBytes(finishFrames(), 0, getByteCount());
    clear();
    return copy;
  }

  /** Frees the buffer of an earlier burst, which thousands of connections could each retain. */
  void releaseIdleMemory() {
    if (maxRecentBytes * 4L < frames.getBuffer().length
        && frames.getLength() == 0
        && frames.getBuffer().length > MIN_RELEASED_BYTES) {
      frames = new Encoder();
    }
    maxRecentBytes = 0;
  }

  void clear() {
    maxRecentBytes = Math.max(maxRecentBytes, frames.getLength());
    frames = frames.getBuffer().length > MAX_RETAINED_BYTES ? new Encoder() : frames.clear();
    openFrameOffset = NO_FRAME;
    nextFrameOffset = 0;
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private void startFrame(FrameKind kind) {
    finishFrames();
    openFrameOffset = frames.claimBytes(HEADER_BYTES);
    nextFrameOffset = frames.getLength() + TARGET_FRAME_BYTES;
    frames.writeEnum(kind);
  }
}
