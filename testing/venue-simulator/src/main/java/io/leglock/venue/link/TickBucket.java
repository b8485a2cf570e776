package io.leglock.venue.link;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageFraming;

/**
 * The messages that are due on one tick, each after its peer, in one array. A {@link DelayLine}
 * appends to dozens of buckets in random order, so each further array would cost a cache miss.
 */
final class TickBucket {
  private static final Address.Role[] ROLES = Address.Role.values();
  private static final int ROLE_BITS = 2;

  /** A burst's memory is not reused, so that an idle line stays small. */
  private static final int MAX_REUSED_BYTES = 256 * 1024;

  private final Encoder bytes = new Encoder();
  long dueNs;

  @SuppressWarnings("EnumOrdinal")
  void addMessage(Address peer, Message message) {
    bytes.writeFixedLong(
        LittleEndian.packInts((peer.lane() << ROLE_BITS) | peer.role().ordinal(), peer.index()));
    MessageFraming.writeMessage(message, bytes);
  }

  /** Points {@code stream} at the first peer. Each is followed by one framed message. */
  void openStream(Decoder stream) {
    stream.wrap(bytes.getBuffer(), 0, bytes.getLength());
  }

  static Address readPeer(Decoder stream) {
    long word = stream.readFixedLong();
    int index = (int) (word >> Integer.SIZE);
    int lane = (int) word >>> ROLE_BITS;
    Address.Role role = ROLES[(int) word & ((1 << ROLE_BITS) - 1)];
    return role == Address.Role.COORDINATOR
        ? Address.ofCoordinator(index, lane)
        : new Address(role, index, lane);
  }

  /** Empties this bucket, and returns whether it is small enough to reuse. */
  boolean clear() {
    return bytes.clear().getBuffer().length <= MAX_REUSED_BYTES;
  }
}
