package io.leglock.participant.ledger;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The ledger form of {@link LockTerms}. Each leg is followed by its fills. A price is stored as its
 * distance from the limit and the last fill's quantity is implied, so a typical fill takes one
 * byte.
 */
final class LockTermsCodec {
  // A leg header is: fill count, 3 bits of leg index, 1 bit of side.
  private static final int FILL_COUNT_SHIFT = 4;
  private static final int LEG_INDEX_MASK = 7;

  private LockTermsCodec() {}

  /** Throws if a leg's fills exceed its limit price or do not add up to its quantity. */
  static void encode(LockTerms terms, Encoder out) {
    List<IndexedLeg> legs = terms.order().legs();
    out.write(terms.order().id()).writeIntList(terms.venues()).writeInt(legs.size());
    for (int index = 0; index < legs.size(); index++) {
      encodeLeg(legs.get(index).index(), legs.get(index).leg(), terms.fills(), out);
    }
  }

  static LockTerms decode(Decoder in, int venue) {
    GroupId id = GroupId.decode(in);
    List<Integer> venues = in.readIntList();
    List<Fill> fills = new ArrayList<>(Group.MAX_LEG_COUNT);
    List<IndexedLeg> legs = in.readList(legInput -> decodeLeg(legInput, venue, fills));
    return new LockTerms(new VenueOrder(id, legs), fills, venues);
  }

  private static void encodeLeg(int legIndex, Leg leg, List<Fill> fills, Encoder out) {
    int fillCount = 0;
    long filledQuantity = 0;
    for (int index = 0; index < fills.size(); index++) {
      if (fills.get(index).legIndex() == legIndex) {
        fillCount++;
        filledQuantity += fills.get(index).quantity();
      }
    }
    if (!fills.isEmpty() && filledQuantity != leg.quantity()) {
      throw new IllegalStateException(
          "fills " + fills + " do not add up to the quantity of " + leg);
    }

    out.writeInt((fillCount << FILL_COUNT_SHIFT) | (legIndex << 1) | leg.getSideBit());
    out.writeInt(leg.getSymbolCode()).writeLong(leg.quantity()).writeLong(leg.limitTicks());
    for (int index = 0; fillCount > 0; index++) {
      Fill fill = fills.get(index);
      if (fill.legIndex() == legIndex) {
        out.writeLong(computeImprovementTicks(leg, fill));
        if (--fillCount > 0) {
          out.writeLong(fill.quantity());
        }
      }
    }
  }

  private static long computeImprovementTicks(Leg leg, Fill fill) {
    long ticks = (fill.priceTicks() - leg.limitTicks()) * getImprovementSign(leg.side());
    if (ticks < 0) {
      throw new IllegalStateException(fill + " is outside the limit price of " + leg);
    }
    return ticks;
  }

  private static IndexedLeg decodeLeg(Decoder in, int venue, List<Fill> fills) {
    int header = in.readInt();
    int legIndex = (header >> 1) & LEG_INDEX_MASK;
    Leg leg = Leg.ofCodes(venue, in.readInt(), header & 1, in.readLong(), in.readLong());
    long remainingQuantity = leg.quantity();
    for (int fillCount = header >> FILL_COUNT_SHIFT; fillCount > 0; fillCount--) {
      long priceTicks = leg.limitTicks() + in.readLong() * getImprovementSign(leg.side());
      long quantity = fillCount > 1 ? in.readLong() : remainingQuantity;
      remainingQuantity -= quantity;
      fills.add(new Fill(legIndex, quantity, priceTicks));
    }
    return new IndexedLeg(legIndex, leg);
  }

  private static int getImprovementSign(Side side) {
    return side == Side.BUY ? -1 : 1;
  }
}
