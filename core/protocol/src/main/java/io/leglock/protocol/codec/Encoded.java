package io.leglock.protocol.codec;

import java.util.function.Function;

/** A value in its binary form, which can be stored and copied without being parsed. */
@SuppressWarnings("UnusedTypeParameter") // It says what the bytes hold.
public final class Encoded<T extends Encodable> implements Encodable {
  private static final ThreadLocal<Encoder> ENCODER = ThreadLocal.withInitial(Encoder::new);

  private final byte[] buffer;
  private final int offset;
  private final int length;

  /** Wraps bytes without copying them, so the value is valid only while they are. */
  public Encoded(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.offset = offset;
    this.length = length;
  }

  private Encoded(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public static <T extends Encodable> Encoded<T> of(T value) {
    return new Encoded<>(ENCODER.get().clear().write(value).toByteArray());
  }

  /** Copies the rest of {@code in}, which holds exactly one value. */
  public static <T extends Encodable> Encoded<T> copyRemaining(Decoder in) {
    return new Encoded<>(in.readRemainingBytes());
  }

  public <V> V toValue(Function<Decoder, V> valueDecoder) {
    return valueDecoder.apply(createDecoder());
  }

  public byte[] getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  /** Lets a caller read part of the value. */
  public Decoder createDecoder() {
    return new Decoder(buffer, offset, length);
  }

  /** Writes exactly what the value itself would write. */
  public Encoder copyTo(Encoder out) {
    return out.writeRaw(buffer, offset, length);
  }

  /** Writes the value with a length prefix, so that {@link #decode} need not parse it. */
  @Override
  public void encode(Encoder out) {
    copyTo(out.writeInt(length));
  }

  public static <T extends Encodable> Encoded<T> decode(Decoder in) {
    return new Encoded<>(in.readBytes());
  }

  /** Like {@link #decode}, but copies nothing, so the bytes of {@code in} must not change. */
  public static <T extends Encodable> Encoded<T> wrapNext(Decoder in) {
    int length = in.readInt();
    return new Encoded<>(in.getBuffer(), in.skipBytes(length), length);
  }
}
