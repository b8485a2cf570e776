package io.leglock.protocol.message;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;

/** A reusable message that reads its fields from a buffer, and is valid until that changes. */
public abstract class MessageView implements Message {
  private byte[] buffer = new byte[0];
  private int offset;
  private int length;

  /** Points this view at the next message body of {@code in}, and consumes it. */
  public final void wrap(Decoder in) {
    buffer = in.getBuffer();
    offset = in.getPosition();
    readFields(in);
    length = in.getPosition() - offset;
  }

  /**
   * Consumes and validates every field, so that neither an accessor nor {@link #toRecord} throws.
   *
   * @throws MalformedDataException if a field is invalid
   */
  protected abstract void readFields(Decoder in);

  @Override
  public abstract Message toRecord();

  @Override
  public final void encode(Encoder out) {
    out.writeRaw(buffer, offset, length);
  }

  @Override
  public final String toString() {
    return toRecord().toString();
  }
}
