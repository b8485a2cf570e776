package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** The venues, symbols and accounts of a cluster, and the rules of a valid group. */
public record Catalog(int venueCount, int symbolCount, int accountCount) implements Encodable {
  /** Throws {@link InvalidGroupException} for the first invalid field of {@code group}. */
  public void validateGroup(Group group) {
    validateId(group.id());
    int legCount = group.legs().size();
    if (legCount < Group.MIN_LEG_COUNT || legCount > Group.MAX_LEG_COUNT) {
      throw new InvalidGroupException(
          "legs has "
              + legCount
              + " entries: expected "
              + Group.MIN_LEG_COUNT
              + " to "
              + Group.MAX_LEG_COUNT);
    }
    for (int index = 0; index < legCount; index++) {
      try {
        validateLeg(group.legs().get(index));
      } catch (InvalidGroupException e) {
        throw e.withLegIndex(index);
      }
    }
  }

  public void validateId(GroupId id) {
    NameFormat.ACCOUNT.requireKnown(id.account(), accountCount);
    if (id.isUuid()) {
      return;
    }
    String text = id.text();
    if (text.isEmpty() || text.length() > GroupId.MAX_LENGTH) {
      throw new InvalidGroupException(
          "id has " + text.length() + " characters: expected 1 to " + GroupId.MAX_LENGTH);
    }
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character > '~') {
        throw new InvalidGroupException(
            "id has the character U+%04X at index %d: expected printable ASCII"
                .formatted((int) character, index));
      }
    }
  }

  private void validateLeg(Leg leg) {
    NameFormat.VENUE.requireKnown(leg.venue(), venueCount);
    NameFormat.SYMBOL.requireKnown(leg.symbol(), symbolCount);
    if (leg.quantity() < 1 || leg.quantity() > Leg.MAX_QUANTITY) {
      throw new InvalidGroupException(
          "quantity " + leg.quantity() + " is outside 1 to " + Leg.MAX_QUANTITY);
    }
    if (leg.limitTicks() < 1 || leg.limitTicks() > Prices.MAX_TICKS) {
      throw Prices.createRangeError(Prices.toDecimal(leg.limitTicks()));
    }
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(venueCount).writeInt(symbolCount).writeInt(accountCount);
  }

  public static Catalog decode(Decoder in) {
    return new Catalog(in.readInt(), in.readInt(), in.readInt());
  }
}
