package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** Notional that is added to one counter of a {@link CreditTable}. */
public record CreditCharge(long counterId, int epochDay, long amount) implements Encodable {
  public static void writeFields(Encoder out, long counterId, int epochDay, long amount) {
    out.writeFixedLong(counterId).writeInt(epochDay).writeLong(amount);
  }

  @Override
  public void encode(Encoder out) {
    writeFields(out, counterId, epochDay, amount);
  }

  static CreditCharge decode(Decoder in) {
    return new CreditCharge(in.readFixedLong(), in.readInt(), in.readLong());
  }
}
