package io.leglock.transport;

import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageFraming;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.util.zip.CRC32C;
import org.agrona.collections.IntArrayList;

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

  private final IntArrayList frameOffsets = new IntArrayList();
  private Encoder payloads = new Encoder();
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
    if (payloads.getLength() >= nextFrameOffset) {
      startFrame(FrameKind.MESSAGES);
    }
    MessageFraming.writeMessage(message, payloads);
  }

  /** Starts a frame of another kind than MESSAGES, and returns the encoder of its body. */
  Encoder appendFrame(FrameKind kind) {
    startFrame(kind);
    nextFrameOffset = 0;
    return payloads;
  }

  int getByteCount() {
    return payloads.getLength();
  }

  ByteBuf drainFrames(ByteBufAllocator allocator) {
    int frameCount = frameOffsets.size();
    ByteBuf frames = allocator.ioBuffer(payloads.getLength() + frameCount * HEADER_BYTES);
    frameOffsets.addInt(payloads.getLength());
    for (int index = 0; index < frameCount; index++) {
      int offset = frameOffsets.getInt(index);
      int length = frameOffsets.getInt(index + 1) - offset;
      frames
          .writeInt(length)
          .writeInt(computeChecksum(payloads.getBuffer(), offset, length))
          .writeBytes(payloads.getBuffer(), offset, length);
    }
    clear();
    return frames;
  }

  /** Frees the buffer of an earlier burst, which thousands of connections could each retain. */
  void releaseIdleMemory() {
    if (maxRecentBytes * 4L < payloads.getBuffer().length
        && payloads.getLength() == 0
        && payloads.getBuffer().length > MIN_RELEASED_BYTES) {
      payloads = new Encoder();
    }
    maxRecentBytes = 0;
  }

  void clear() {
    maxRecentBytes = Math.max(maxRecentBytes, payloads.getLength());
    payloads = payloads.getBuffer().length > MAX_RETAINED_BYTES ? new Encoder() : payloads.clear();
    frameOffsets.clear();
    nextFrameOffset = 0;
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private void startFrame(FrameKind kind) {
    frameOffsets.addInt(payloads.getLength());
    nextFrameOffset = payloads.getLength() + TARGET_FRAME_BYTES;
    payloads.writeEnum(kind);
  }
}
