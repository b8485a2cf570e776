package io.leglock.protocol.codec;

/** A value with a binary form. Its class has a matching {@code static decode(Decoder)}. */
public interface Encodable {
  void encode(Encoder out);
}
