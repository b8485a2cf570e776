package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.market.MarketTable;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Two to six legs that all execute, or of which none does. {@link Catalog} validates it.
 *
 * @param maxNetCost bounds the sum over fills of quantity x multiplier x price, with sells negative
 */
public record Group(GroupId id, List<Leg> legs, @Nullable BigDecimal maxNetCost)
    implements GroupTerms, Encodable {
  public static final int MIN_LEG_COUNT = 2;
  public static final int MAX_LEG_COUNT = 6;

  /** Set in the encoded leg count if {@code maxNetCost} follows the legs. */
  static final int NET_COST_FLAG = 1 << 13;

  public Group {
    maxNetCost = maxNetCost == null ? null : Decimals.normalize("maxNetCost", maxNetCost);
  }

  public Group(GroupId id, List<Leg> legs) {
    this(id, legs, null);
  }

  /** Creates a group of a numbered account, such as {@code of("A0007", "basket-1", legs)}. */
  public static Group of(String account, String id, List<Leg> legs) {
    return new Group(
        new GroupId(NameFormat.ACCOUNT.parse(MarketTable.toKey(account)), id), List.copyOf(legs));
  }

  public Group withId(GroupId newId) {
    return new Group(newId, legs, maxNetCost);
  }

  /** Returns this group with an ID that is unique only within {@code tradeDate}. */
  public Group withTradeDate(@Nullable LocalDate tradeDate) {
    return withId(id.withTradeDate(tradeDate));
  }

  public Group withMaxNetCost(@Nullable BigDecimal newMaxNetCost) {
    return new Group(id, legs, newMaxNetCost);
  }

  /** Returns whether only {@code maxNetCost} bounds the price of {@code leg}. */
  public boolean isNetPriced(Leg leg) {
    return maxNetCost != null && !leg.hasLimit();
  }

  /** Returns the sum of the values of {@code fills}, with sells negative. */
  public BigDecimal computeNetCost(List<Fill> fills) {
    BigDecimal cost = BigDecimal.ZERO;
    for (Fill fill : fills) {
      cost =
          legs.get(fill.legIndex()).side() == Side.BUY
              ? cost.add(fill.computeValue())
              : cost.subtract(fill.computeValue());
    }
    return cost;
  }

  /** Returns the participants: each venue once, in the order of its first leg. */
  public List<Integer> listVenues() {
    List<Integer> venues = new ArrayList<>(legs.size());
    for (Leg leg : legs) {
      if (!venues.contains(leg.venue())) {
        venues.add(leg.venue());
      }
    }
    return venues;
  }

  /** Returns the part of this group that {@code venue} may see. */
  public VenueOrder toVenueOrder(int venue) {
    List<IndexedLeg> venueLegs = new ArrayList<>(legs.size());
    for (int index = 0; index < legs.size(); index++) {
      if (legs.get(index).venue() == venue) {
        venueLegs.add(new IndexedLeg(index, legs.get(index)));
      }
    }
    return new VenueOrder(id, venueLegs);
  }

  @Override
  public void encode(Encoder out) {
    writeHeader(out, this);
    for (int index = 0; index < legs.size(); index++) {
      legs.get(index).encode(out);
    }
    if (maxNetCost != null) {
      out.writeDecimal(maxNetCost);
    }
  }

  static void writeHeader(Encoder out, GroupTerms group) {
    group.id().encode(out);
    out.writeInt(group.getLegCount() | (group.hasMaxNetCost() ? NET_COST_FLAG : 0));
  }

  public static Group decode(Decoder in) {
    GroupId id = GroupId.decode(in);
    int header = in.readInt();
    List<Leg> legs = in.readElements(header & ~NET_COST_FLAG, Leg::decode);
    return new Group(id, legs, (header & NET_COST_FLAG) == 0 ? null : in.readDecimal());
  }

  @Override
  public int getLegCount() {
    return legs.size();
  }

  @Override
  public int getVenue(int legIndex) {
    return legs.get(legIndex).venue();
  }

  @Override
  public int getSymbol(int legIndex) {
    return legs.get(legIndex).symbol();
  }

  @Override
  public long getQuantity(int legIndex) {
    return legs.get(legIndex).quantity();
  }

  @Override
  public long getLimitTicks(int legIndex) {
    return legs.get(legIndex).limitTicks();
  }

  @Override
  public boolean hasMaxNetCost() {
    return maxNetCost != null;
  }

  @Override
  public Group toGroup() {
    return this;
  }
}
