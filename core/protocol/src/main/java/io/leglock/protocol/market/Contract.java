package io.leglock.protocol.market;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Units;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The part of an instrument that gives a stored leg its meaning. It never changes under one
 * integer.
 */
public record Contract(Units units, String currency, Map<InstrumentField, String> attributes)
    implements Encodable {
  public static final String CURRENCY_REGEX = "[A-Z][A-Z0-9]{2,7}";

  private static final InstrumentField[] FIELDS = InstrumentField.values();

  public Contract {

    attributes = Map.copyOf(attributes);
  }

  @Override
  public void encode(Encoder out) {
    out.write(units).writeString(currency).writeInt(attributes.size());
    new TreeMap<>(attributes).forEach((field, value) -> out.writeEnum(field).writeString(value));
  }

  static Contract decode(Decoder in) {
    Units units = Units.decode(in);

    String currency = in.readString();
    Map<InstrumentField, String> attributes = new HashMap<>();
    for (int count = in.readInt(); count > 0; count--) {
      attributes.put(in.readEnum(FIELDS), in.readString());
    }
    return new Contract(units, currency, attributes);
  }
}
