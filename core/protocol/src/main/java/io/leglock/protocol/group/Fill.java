package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.math.BigDecimal;

/** The quantity of one leg that trades at one price. */
public record Fill(int legIndex, long quantity, long priceTicks) implements Encodable {
  public BigDecimal getPrice() {
    return Prices.toDecimal(priceTicks);
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(legIndex).writeLong(quantity).writeLong(priceTicks);
  }

  public static Fill decode(Decoder in) {
    return new Fill(in.readInt(), in.readLong(), in.readLong());
  }
}
