package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import java.util.List;

/**
 * What a submission says beside the terms of its group. No comparison of terms includes it.
 *
 * @param clientOrderIds one for each leg, or none if the group did not come over FIX
 * @param unpricedLegMask has the bit of each leg whose limit was omitted, rather than given as the
 *     widest price
 * @param tag the trader's own text, which the cluster only stores and returns, or "" for none
 */
public record OrderDetails(List<String> clientOrderIds, int unpricedLegMask, String tag)
    implements Encodable {
  public static final OrderDetails NONE = new OrderDetails(List.of(), 0);

  public static final int MAX_TAG_LENGTH = 128;

  /** Set in the encoded count of IDs if the tag follows {@code unpricedLegMask}. */
  static final int TAG_FLAG = 1 << 6;

  private static final int MAX_ID_LENGTH = 64;

  public OrderDetails {
    if (clientOrderIds.size() > Group.MAX_LEG_COUNT
        || clientOrderIds.stream().anyMatch(id -> id.length() > MAX_ID_LENGTH)) {
      throw new MalformedDataException(
          "clientOrderIds must be at most %d IDs of at most %d characters"
              .formatted(Group.MAX_LEG_COUNT, MAX_ID_LENGTH));
    }
  }

  public OrderDetails(List<String> clientOrderIds, int unpricedLegMask) {
    this(clientOrderIds, unpricedLegMask, "");
  }

  /** Returns details with only {@code tag}, which {@link #validateTag} has yet to check. */
  public static OrderDetails ofTag(String tag) {
    return tag.isEmpty() ? NONE : NONE.withTag(tag);
  }

  public OrderDetails withTag(String newTag) {
    return new OrderDetails(clientOrderIds, unpricedLegMask, newTag);
  }

  /** Returns {@code tag}, or throws {@link InvalidGroupException}. */
  public static String validateTag(String tag) {
    if (tag.length() > MAX_TAG_LENGTH) {
      throw new InvalidGroupException(
          "tag has " + tag.length() + " characters: expected at most " + MAX_TAG_LENGTH);
    }
    Catalog.requirePrintable("tag", tag);
    return tag;
  }

  public boolean isEmpty() {
    return unpricedLegMask == 0 && clientOrderIds.isEmpty() && tag.isEmpty();
  }

  public boolean isUnpriced(int legIndex) {
    return (unpricedLegMask & (1 << legIndex)) != 0;
  }

  @Override
  public void encode(Encoder out) {
    writeFixFields(out, /* hasTag= */ !tag.isEmpty());
    if (!tag.isEmpty()) {
      out.writeString(tag);
    }
  }

  /** Writes what precedes the tag. */
  void writeFixFields(Encoder out, boolean hasTag) {
    out.writeInt(clientOrderIds.size() | (hasTag ? TAG_FLAG : 0));
    for (int index = 0; index < clientOrderIds.size(); index++) {
      out.writeString(clientOrderIds.get(index));
    }
    out.writeInt(unpricedLegMask);
  }

  public static OrderDetails decode(Decoder in) {
    return new OrderDetailsView().wrap(in).toRecord();
  }
}
