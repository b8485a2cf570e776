package io.leglock.gateway.fix;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import quickfix.MessageStore;

/**
 * A session's sequence numbers and its latest outgoing messages. A request for older ones gets a
 * gap fill. Nothing here needs to be durable, since the cluster has the outcomes.
 */
final class ResendStore implements MessageStore {
  static final int MAX_BYTES = 8 << 20;

  /** Several times the largest reply that a request of the maximum size can cause. */
  private static final int CHUNK_BYTES = 256 << 10;

  private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;

  /** Reused buffers of (sequence, length, text), which spare the garbage collector any copying. */
  private final ArrayDeque<ByteBuffer> chunks = new ArrayDeque<>();

  private final Instant creationTime = Instant.now();
  private int nextSenderSequence = 1;
  private int nextTargetSequence = 1;

  record Entry(int sequence, String text) {}

  @Override
  public synchronized boolean set(int sequence, String text) {
    storeMessage(sequence, text.getBytes(StandardCharsets.ISO_8859_1));
    return true;
  }

  /** Stores {@code message} under the next outgoing sequence number, and increments that. */
  synchronized void appendMessage(byte[] message) {
    storeMessage(nextSenderSequence++, message);
  }

  private void storeMessage(int sequence, byte[] message) {
    ByteBuffer chunk = chunks.peekLast();
    if (chunk == null || chunk.remaining() < RECORD_HEADER_BYTES + message.length) {
      chunk =
          chunks.size() < MAX_BYTES / CHUNK_BYTES
              ? ByteBuffer.allocate(CHUNK_BYTES)
              : chunks.remove().clear();
      chunks.add(chunk);
    }
    chunk.putInt(sequence).putInt(message.length).put(message);
  }

  /** Returns nothing to the engine, because {@link SessionOutput} resends. */
  @Override
  public void get(int firstSequence, int lastSequence, Collection<String> result) {}

  /** Returns the stored messages of a range, and stops once they have {@code maxBytes}. */
  synchronized List<Entry> readMessages(int firstSequence, int lastSequence, int maxBytes) {
    List<Entry> entries = new ArrayList<>();
    List<ByteBuffer> buffers = List.copyOf(chunks);
    int byteCount = 0;
    for (int index = 0; index < buffers.size(); index++) {
      if (index + 1 < buffers.size() && buffers.get(index + 1).getInt(0) <= firstSequence) {
        continue;
      }
      for (ByteBuffer in = buffers.get(index).duplicate().flip(); in.hasRemaining(); ) {
        int sequence = in.getInt();
        int length = in.getInt();
        if (sequence > lastSequence || byteCount >= maxBytes) {
          return entries;
        } else if (sequence < firstSequence) {
          in.position(in.position() + length);
        } else {
          byte[] message = new byte[length];
          in.get(message);
          entries.add(new Entry(sequence, new String(message, StandardCharsets.ISO_8859_1)));
          byteCount += length;
        }
      }
    }
    return entries;
  }

  @Override
  public synchronized int getNextSenderMsgSeqNum() {
    return nextSenderSequence;
  }

  @Override
  public synchronized int getNextTargetMsgSeqNum() {
    return nextTargetSequence;
  }

  @Override
  public synchronized void setNextSenderMsgSeqNum(int sequence) {
    nextSenderSequence = sequence;
  }

  @Override
  public synchronized void setNextTargetMsgSeqNum(int sequence) {
    nextTargetSequence = sequence;
  }

  @Override
  public synchronized void incrNextSenderMsgSeqNum() {
    nextSenderSequence++;
  }

  @Override
  public synchronized void incrNextTargetMsgSeqNum() {
    nextTargetSequence++;
  }

  @Override
  public Date getCreationTime() {
    return Date.from(creationTime);
  }

  @Override
  public synchronized void reset() {
    chunks.clear();
    nextSenderSequence = 1;
    nextTargetSequence = 1;
  }

  @Override
  public void refresh() {}
}
