package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Reusable {@link OrderDetails}, valid until the bytes that they wrap change. The tag stays in
 * those bytes, so that details with only a tag allocate nothing.
 */
public final class OrderDetailsView implements Encodable {
  private static final byte[] NO_TAG = new byte[0];

  private OrderDetails fixFields = OrderDetails.NONE;
  private byte[] buffer = NO_TAG;
  private int tagOffset;
  private int tagLength;

  /** Makes this equal to {@link OrderDetails#NONE}. */
  public void clear() {
    removeFixFields();
    tagOffset = 0;
    tagLength = 0;
  }

  /** Consumes and validates the next details of {@code in}. */
  public OrderDetailsView wrap(Decoder in) {
    clear();
    int header = in.readInt();
    int idCount = header & ~OrderDetails.TAG_FLAG;
    if (idCount > 0) {
      fixFields = new OrderDetails(in.readElements(idCount, Decoder::readString), in.readInt());
    } else {
      int unpricedLegMask = in.readInt();
      if (unpricedLegMask != 0) {
        fixFields = new OrderDetails(fixFields.clientOrderIds(), unpricedLegMask);
      }
    }
    if (header != idCount) {
      readTag(in);
    }
    return this;
  }

  private void readTag(Decoder in) {
    int length = in.readInt();
    int offset = in.skipBytes(length);
    buffer = in.getBuffer();
    boolean isValid = length > 0 && length <= OrderDetails.MAX_TAG_LENGTH;
    for (int index = 0; isValid && index < length; index++) {
      isValid = Catalog.isPrintable(buffer[offset + index]);
    }
    if (!isValid) {
      throw new MalformedDataException(
          "tag has %d bytes: expected 1 to %d printable ASCII characters"
              .formatted(length, OrderDetails.MAX_TAG_LENGTH));
    }
    tagOffset = offset;
    tagLength = length;
  }

  /** Makes this a copy of {@code other} that has its own bytes. */
  public void copyFrom(OrderDetailsView other) {
    fixFields = other.fixFields;
    tagOffset = 0;
    tagLength = other.tagLength;
    buffer =
        tagLength == 0
            ? NO_TAG
            : Arrays.copyOfRange(other.buffer, other.tagOffset, other.tagOffset + tagLength);
  }

  /** Returns these details without the tag. */
  public OrderDetails getFixFields() {
    return fixFields;
  }

  public void removeFixFields() {
    fixFields = OrderDetails.NONE;
  }

  public boolean isEmpty() {
    return tagLength == 0 && fixFields.isEmpty();
  }

  public OrderDetails toRecord() {
    return tagLength == 0
        ? fixFields
        : fixFields.withTag(new String(buffer, tagOffset, tagLength, StandardCharsets.US_ASCII));
  }

  @Override
  public void encode(Encoder out) {
    fixFields.writeFixFields(out, /* hasTag= */ tagLength > 0);
    if (tagLength > 0) {
      out.writeInt(tagLength).writeRaw(buffer, tagOffset, tagLength);
    }
  }
}
