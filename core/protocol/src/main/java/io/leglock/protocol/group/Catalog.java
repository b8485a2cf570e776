package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.market.Manifest;
import io.leglock.protocol.market.MarketTable;
import java.util.List;

/**
 * The venues and the numbered symbols and accounts of a cluster, and the rules of a valid group
 * that need no instrument definition. {@code Markets} checks the others.
 */
public record Catalog(int venueCount, int symbolCount, int accountCount, Manifest manifest)
    implements Encodable {
  /** The integer of the first named account, and of each venue's first named instrument. */
  public static final int FIRST_NAMED_INDEX = 1 << 20;

  /** Creates a catalog with only numbered names. */
  public Catalog(int venueCount, int symbolCount, int accountCount) {
    this(venueCount, symbolCount, accountCount, new Manifest(venueCount, null, List.of()));
  }

  public static boolean isNamed(int accountOrSymbol) {
    return accountOrSymbol >= FIRST_NAMED_INDEX;
  }

  /** Throws {@link InvalidGroupException} for the first invalid field of {@code group}. */
  public void validateGroup(GroupTerms group) {
    validateIndex(NameFormat.ACCOUNT, group.id().account(), accountCount);
    validateShape(group);
    for (int index = 0; index < group.getLegCount(); index++) {
      try {
        validateLeg(
            group.getVenue(index),
            group.getSymbol(index),
            group.getQuantity(index),
            group.getLimitTicks(index));
      } catch (InvalidGroupException e) {
        throw e.withLegIndex(index);
      }
    }
  }

  /** Validates the ID's text and the leg count, which bound the size and depend on no config. */
  public static void validateShape(GroupTerms group) {
    validateIdText(group.id());
    int legCount = group.getLegCount();
    if (legCount < Group.MIN_LEG_COUNT || legCount > Group.MAX_LEG_COUNT) {
      throw new InvalidGroupException(
          "legs has "
              + legCount
              + " entries: expected "
              + Group.MIN_LEG_COUNT
              + " to "
              + Group.MAX_LEG_COUNT);
    }
  }

  public void validateId(GroupKey id) {
    validateIndex(NameFormat.ACCOUNT, id.account(), accountCount);
    validateIdText(id);
  }

  private static void validateIdText(GroupKey id) {
    if (id.isUuid()) {
      return;
    }
    CharSequence text = id.getChars();
    if (text.isEmpty() || text.length() > GroupId.MAX_LENGTH) {
      throw new InvalidGroupException(
          "id has " + text.length() + " characters: expected 1 to " + GroupId.MAX_LENGTH);
    }
    requirePrintable("id", text);
  }

  static void requirePrintable(String field, CharSequence text) {
    for (int index = 0; index < text.length(); index++) {
      if (!isPrintable(text.charAt(index))) {
        throw new InvalidGroupException(
            "%s has the character U+%04X at index %d: expected printable ASCII"
                .formatted(field, (int) text.charAt(index), index));
      }
    }
  }

  static boolean isPrintable(int character) {
    return character >= ' ' && character <= '~';
  }

  private void validateLeg(int venue, int symbol, long quantity, long limitTicks) {
    NameFormat.VENUE.requireKnown(venue, venueCount);
    validateIndex(NameFormat.SYMBOL, symbol, symbolCount);
    if (quantity < 1 || quantity > Leg.MAX_QUANTITY) {
      throw new InvalidGroupException(
          "quantity " + quantity + " is outside 1 to " + Leg.MAX_QUANTITY);
    }
    if (isNamed(symbol)) {
      if (limitTicks < -Units.MAX_TICKS || limitTicks > Units.MAX_TICKS) {
        throw new InvalidGroupException(
            "limitTicks %d is outside %d to %d"
                .formatted(limitTicks, -Units.MAX_TICKS, Units.MAX_TICKS));
      }
    } else if (limitTicks < 1 || limitTicks > Prices.MAX_TICKS) {
      throw Prices.createRangeError(Prices.toDecimal(limitTicks));
    }
  }

  private void validateIndex(NameFormat format, int index, int numberedCount) {
    if (!isNamed(index)
        || index - FIRST_NAMED_INDEX >= MarketTable.MAX_ENTRY_COUNT
        || manifest.venues().isEmpty()) {
      format.requireKnown(index, numberedCount);
    }
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(venueCount).writeInt(symbolCount).writeInt(accountCount).write(manifest);
  }

  public static Catalog decode(Decoder in) {
    return new Catalog(in.readInt(), in.readInt(), in.readInt(), Manifest.decode(in));
  }
}
