package io.leglock.protocol.message;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import java.util.Arrays;
import java.util.Objects;

/**
 * A reusable list of encoded messages, each with its peer. A message that it returns is valid until
 * the next call that returns a message or changes the list.
 */
public final class MessageBuffer {
  private static final int INITIAL_CAPACITY = 16;

  /** A burst's memory is released by {@link #clear}, so that an idle buffer stays small. */
  private static final int MAX_RETAINED_BYTES = 256 * 1024;

  private final Decoder decoder = new Decoder(new byte[0]);
  private final MessageFraming framing = new MessageFraming();
  private Encoder bytes = new Encoder();
  private Address[] peers = new Address[INITIAL_CAPACITY];
  private int[] offsets = new int[INITIAL_CAPACITY + 1];
  private int messageCount;

  public void addMessage(Address peer, Message message) {
    if (messageCount == peers.length) {
      setCapacity(messageCount * 2);
    }
    MessageFraming.writeMessage(message, bytes);
    peers[messageCount] = peer;
    offsets[++messageCount] = bytes.getLength();
  }

  public int getMessageCount() {
    return messageCount;
  }

  public int getByteCount() {
    return bytes.getLength();
  }

  public boolean isEmpty() {
    return messageCount == 0;
  }

  public Address getPeer(int index) {
    return peers[Objects.checkIndex(index, messageCount)];
  }

  /** Decodes a message for an actor. */
  public Message readMessage(int index, MessageReader reader) {
    return framing.readMessage(seekMessage(index), reader);
  }

  /** Returns a message for a network or another buffer, without decoding its fields. */
  public EncodedMessage getEncodedMessage(int index) {
    return framing.readEncodedMessage(seekMessage(index));
  }

  public void clear() {
    messageCount = 0;
    if (bytes.clear().getBuffer().length > MAX_RETAINED_BYTES) {
      bytes = new Encoder();
      setCapacity(INITIAL_CAPACITY);
    }
  }

  private Decoder seekMessage(int index) {
    int offset = offsets[Objects.checkIndex(index, messageCount)];
    return decoder.wrap(bytes.getBuffer(), offset, offsets[index + 1] - offset);
  }

  private void setCapacity(int capacity) {
    peers = Arrays.copyOf(peers, capacity);
    offsets = Arrays.copyOf(offsets, capacity + 1);
  }
}
