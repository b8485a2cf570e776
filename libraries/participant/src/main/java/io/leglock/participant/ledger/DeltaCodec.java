package io.leglock.participant.ledger;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import org.agrona.collections.Long2LongHashMap;

/**
 * Stores times and sequence numbers as differences from their previous values, which take one or
 * two bytes. Each checkpoint starts with a new instance, so reading can begin there.
 */
final class DeltaCodec {
  private final Long2LongHashMap sequenceByShard = new Long2LongHashMap(-1);
  int grantedTtlMs;
  private long hostMicros;
  private long venueOffsetMicros;

  void writeSequence(Encoder out, int shard, long sequence) {
    out.writeSignedLong(sequence - sequenceByShard.put(shard, sequence));
  }

  long readSequence(Decoder in, int shard) {
    long sequence = sequenceByShard.get(shard) + in.readSignedLong();
    if (sequence < 0) {
      throw new MalformedDataException("ledger sequence " + sequence + " is negative");
    }
    sequenceByShard.put(shard, sequence);
    return sequence;
  }

  void writeClock(Encoder out, long newHostMicros, long newVenueMicros) {
    long newOffsetMicros = newVenueMicros - newHostMicros;
    out.writeSignedLong(newHostMicros - hostMicros);
    out.writeSignedLong(newOffsetMicros - venueOffsetMicros);
    hostMicros = newHostMicros;
    venueOffsetMicros = newOffsetMicros;
  }

  void readClock(Decoder in) {
    hostMicros += in.readSignedLong();
    venueOffsetMicros += in.readSignedLong();
  }

  long getHostMicros() {
    return hostMicros;
  }

  long getVenueMicros() {
    return hostMicros + venueOffsetMicros;
  }
}
