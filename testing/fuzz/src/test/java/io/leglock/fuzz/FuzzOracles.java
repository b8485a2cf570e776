package io.leglock.fuzz;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.function.Function;

/** What a decoder must do with any input. */
public final class FuzzOracles {
  private FuzzOracles() {}

  /** Runs {@code decoding}, whose only legal failure is {@link MalformedDataException}. */
  public static void allowMalformedData(Runnable decoding) {
    try {
      decoding.run();
    } catch (MalformedDataException expected) {
      // The decoder rejected the input.
    }
  }

  /** Requires that {@code input} is rejected, or gives a value that survives a round trip. */
  public static void checkRoundTrip(byte[] input, Function<Decoder, Encodable> decoder) {
    Encodable value;
    try {
      value = decoder.apply(new Decoder(input));
    } catch (MalformedDataException expected) {
      return;
    }
    byte[] canonical = new Encoder().write(value).toByteArray();
    Decoder in = new Decoder(canonical);
    if (!Arrays.equals(canonical, new Encoder().write(decoder.apply(in)).toByteArray())
        || in.hasRemaining()) {
      throw new AssertionError("a round trip changed " + value);
    }
  }
}
