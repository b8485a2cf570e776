package io.leglock.gateway.fix;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quickfix.MessageStore;

/**
 * A session's sequence numbers and its latest outgoing messages. A request for older ones gets a
 * gap fill. Nothing here needs to be durable, since the cluster has the outcomes.
 */
final class ResendStore implements MessageStore {
  static final int MAX_BYTES = 8 << 20;

  private static final int MIN_CHUNK_BYTES = 4 << 10;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;

  /** Reused buffers of (sequence, length, text), which the garbage collector need not copy. */
  private final ArrayDeque<ByteBuffer> chunks = new ArrayDeque<>();

  /** For each chunk, the first sequence number that needs no message of an earlier chunk. */
  private final ArrayDeque<Integer> replyStartSequences = new ArrayDeque<>();

  private final Instant creationTime = Instant.now();
  private int capacityBytes;
  private int nextSenderSequence = 1;
  private int nextTargetSequence = 1;

  record Entry(int sequence, String text) {}

  @Override
  public boolean set(int sequence, String text) {
    if (storeMessage(sequence, text.getBytes(StandardCharsets.ISO_8859_1), sequence)) {
      ResendBudget.PROCESS.onStoreGrown(this);
    }
    return true;
  }

  /**
   * Stores {@code message} under the next outgoing sequence number, and increments that.
   *
   * @param replyStartSequence that number if {@code message} starts a reply, or else the next
   *     reply's
   */
  void appendMessage(byte[] message, int replyStartSequence) {
    boolean hasGrown;
    synchronized (this) {
      hasGrown = storeMessage(nextSenderSequence++, message, replyStartSequence);
    }
    if (hasGrown) {
      ResendBudget.PROCESS.onStoreGrown(this);
    }
  }

  /** Returns whether this store has allocated memory. */
  private synchronized boolean storeMessage(int sequence, byte[] message, int replyStartSequence) {
    int recordBytes = RECORD_HEADER_BYTES + message.length;
    int previousCapacityBytes = capacityBytes;
    if (chunks.isEmpty() || chunks.getLast().remaining() < recordBytes) {
      addChunk(
          Math.max(
              Math.max(recordBytes, MIN_CHUNK_BYTES), Math.min(capacityBytes, MAX_CHUNK_BYTES)));
      replyStartSequences.add(replyStartSequence);
    }
    chunks.getLast().putInt(sequence).putInt(message.length).put(message);
    return capacityBytes > previousCapacityBytes;
  }

  private void addChunk(int chunkBytes) {
    ByteBuffer removed = null;
    while (capacityBytes + chunkBytes > MAX_BYTES) {
      removed = removeOldestChunk();
    }
    chunks.add(
        removed != null && removed.capacity() == chunkBytes
            ? removed.clear()
            : ByteBuffer.allocate(chunkBytes));
    capacityBytes += chunkBytes;
  }

  synchronized @Nullable ByteBuffer removeOldestChunk() {
    ByteBuffer chunk = chunks.poll();
    replyStartSequences.poll();
    capacityBytes -= chunk == null ? 0 : chunk.capacity();
    return chunk;
  }

  synchronized int getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns nothing to the engine, because {@link SessionOutput} resends. */
  @Override
  public void get(int firstSequence, int lastSequence, Collection<String> result) {}

  /**
   * Returns the stored messages of a range, and stops once they have {@code maxBytes}. It omits the
   * rest of a reply that has lost its start, since a final ListStatus would hide the lost fills.
   */
  synchronized List<Entry> readMessages(int minSequence, int lastSequence, int maxBytes) {
    int firstSequence =
        Math.max(minSequence, Objects.requireNonNullElse(replyStartSequences.peek(), 0));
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

  synchronized void clearMessages() {
    chunks.clear();
    replyStartSequences.clear();
    capacityBytes = 0;
  }

  @Override
  public synchronized void reset() {
    clearMessages();
    nextSenderSequence = 1;
    nextTargetSequence = 1;
  }

  @Override
  public void refresh() {}
}
