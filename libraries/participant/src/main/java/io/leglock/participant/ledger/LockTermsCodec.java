package io.leglock.participant.ledger;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FillLayout;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IdView;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.LegLayout;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.protocol.paxos.Witnesses;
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

  // The venues' header is: the witness less Witnesses.DEFAULT, 8 bits of venue count.
  private static final int WITNESS_SHIFT = 8;
  private static final int VENUE_COUNT_MASK = 0xff;

  private LockTermsCodec() {}

  /** Throws if a leg's fills exceed its limit price or do not add up to its quantity. */
  static void encode(LockTerms terms, Encoder out) {
    List<IndexedLeg> legs = terms.order().legs();
    Encoder fills = new Encoder();
    Encoder leg = new Encoder();
    FillLayout.writeFills(fills, terms.fills());
    out.write(terms.order().id());
    out.writeInt(computeVenueHeader(terms.venues().size(), terms.witness()));
    terms.venues().forEach(out::writeInt);
    out.writeInt(legs.size());
    for (IndexedLeg indexedLeg : legs) {
      LegLayout.writeLeg(leg.clear(), indexedLeg.leg());
      encodeLeg(indexedLeg.index(), leg.getBuffer(), 0, fills, out);
    }
  }

  /** Writes the same bytes from {@code reserve} and the {@link FillLayout}s in {@code fills}. */
  static void encode(ReserveView reserve, IdView id, Encoder fills, Encoder out) {
    byte[] buffer = reserve.getBuffer();
    id.wrapLayout(buffer, reserve.getIdOffset()).encode(out);
    int venueCount = reserve.getVenueCount();
    out.writeInt(computeVenueHeader(venueCount, reserve.getWitness()));
    for (int index = 0; index < venueCount; index++) {
      out.writeInt(reserve.getVenue(index));
    }
    out.writeInt(reserve.getLegCount());
    int position = 0;
    for (int mask = reserve.getLegMask(); mask != 0; mask &= mask - 1) {
      int legIndex = Integer.numberOfTrailingZeros(mask);
      encodeLeg(legIndex, buffer, reserve.getLegOffset(position++), fills, out);
    }
  }

  static LockTerms decode(Decoder in, int venue) {
    GroupId id = GroupId.decode(in);
    int venueHeader = in.readInt();
    List<Integer> venues = new ArrayList<>(venueHeader & VENUE_COUNT_MASK);
    while (venues.size() < (venueHeader & VENUE_COUNT_MASK)) {
      venues.add(in.readInt());
    }
    List<Fill> fills = new ArrayList<>(Group.MAX_LEG_COUNT);
    List<IndexedLeg> legs = in.readList(legInput -> decodeLeg(legInput, venue, fills));
    return new LockTerms(
        new VenueOrder(id, legs),
        fills,
        venues,
        (venueHeader >> WITNESS_SHIFT) + Witnesses.DEFAULT);
  }

  private static int computeVenueHeader(int venueCount, int witness) {
    return ((witness - Witnesses.DEFAULT) << WITNESS_SHIFT) | venueCount;
  }

  private static void encodeLeg(
      int legIndex, byte[] legs, int legOffset, Encoder fillBytes, Encoder out) {
    byte[] fills = fillBytes.getBuffer();
    int fillCount = 0;
    long filledQuantity = 0;
    for (int offset = 0; offset < fillBytes.getLength(); offset += FillLayout.BYTES) {
      if (FillLayout.getLegIndex(fills, offset) == legIndex) {
        fillCount++;
        filledQuantity += FillLayout.getQuantity(fills, offset);
      }
    }
    long quantity = LegLayout.getQuantity(legs, legOffset);
    if (fillBytes.getLength() > 0 && filledQuantity != quantity) {
      throw new IllegalStateException(
          "fills of "
              + filledQuantity
              + " lots do not add up to the quantity of "
              + LegLayout.toLeg(legs, legOffset));
    }

    long limitTicks = LegLayout.getLimitTicks(legs, legOffset);
    int sign = getImprovementSign(LegLayout.getSide(legs, legOffset));
    int sideBit = LegLayout.getSideBit(legs, legOffset);
    out.writeInt((fillCount << FILL_COUNT_SHIFT) | (legIndex << 1) | sideBit);
    out.writeInt(LegLayout.getSymbolCode(legs, legOffset))
        .writeLong(quantity)
        .writeLong(limitTicks);
    for (int offset = 0; fillCount > 0; offset += FillLayout.BYTES) {
      if (FillLayout.getLegIndex(fills, offset) == legIndex) {
        long improvementTicks = (FillLayout.getPriceTicks(fills, offset) - limitTicks) * sign;
        if (improvementTicks < 0) {
          throw new IllegalStateException(
              FillLayout.toFill(fills, offset)
                  + " is outside the limit price of "
                  + LegLayout.toLeg(legs, legOffset));
        }
        out.writeLong(improvementTicks);
        if (--fillCount > 0) {
          out.writeLong(FillLayout.getQuantity(fills, offset));
        }
      }
    }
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
