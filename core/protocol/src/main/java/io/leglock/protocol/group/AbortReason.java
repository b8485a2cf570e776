package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.function.IntFunction;

/** The cause of an abort. {@code legIndex} and {@code venue} are -1 if no single leg caused it. */
public record AbortReason(AbortCode code, int legIndex, int venue) implements Encodable {
  public static AbortReason of(AbortCode code) {
    return new AbortReason(code, -1, -1);
  }

  @Override
  public String toString() {
    return formatText(NameFormat.VENUE::format);
  }

  public String formatText(IntFunction<String> venueFormatter) {
    return legIndex < 0
        ? code.name()
        : code + " on leg " + legIndex + " at " + venueFormatter.apply(venue);
  }

  @Override
  public void encode(Encoder out) {
    out.write(code).writeOptionalIndex(legIndex).writeOptionalIndex(venue);
  }

  public static AbortReason decode(Decoder in) {
    return new AbortReason(AbortCode.decode(in), in.readOptionalIndex(), in.readOptionalIndex());
  }
}
