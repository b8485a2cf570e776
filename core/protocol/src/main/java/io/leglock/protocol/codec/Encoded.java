package io.leglock.protocol.codec;

import java.util.function.Function;

/**
 * A value that is kept in its binary form. State that waits for milliseconds and is then only
 * copied costs two cache lines this way, where its objects would cost about ten.
 */
public final class Encoded<T extends Encodable> implements Encodable {
  private static final ThreadLocal<Encoder> ENCODER = ThreadLocal.withInitial(Encoder::new);

  private final byte[] bytes;

  private Encoded(byte[] bytes) {
    this.bytes = bytes;
  }

  public static <T extends Encodable> Encoded<T> of(T value) {
    return new Encoded<>(ENCODER.get().clear().write(value).toByteArray());
  }

  /** Copies the rest of {@code in}, which holds exactly one value. */
  public static <T extends Encodable> Encoded<T> copyRemaining(Decoder in) {
    return new Encoded<>(in.readRemainingBytes());
  }

  public T toValue(Function<Decoder, T> valueDecoder) {
    return valueDecoder.apply(createDecoder());
  }

  /** Loads both ends of the value into the cache, and returns an arbitrary number. */
  public int prefetchBytes() {
    return bytes.length == 0 ? 0 : bytes[bytes.length - 1];
  }

  /** Lets a caller read part of the value. */
  public Decoder createDecoder() {
    return new Decoder(bytes);
  }

  /** Writes exactly what the value itself would write. */
  public Encoder copyTo(Encoder out) {
    return out.writeRaw(bytes, 0, bytes.length);
  }

  /** Writes the value with a length prefix, so that {@link #decode} need not parse it. */
  @Override
  public void encode(Encoder out) {
    out.writeBytes(bytes);
  }

  public static <T extends Encodable> Encoded<T> decode(Decoder in) {
    return new Encoded<>(in.readBytes());
  }
}
