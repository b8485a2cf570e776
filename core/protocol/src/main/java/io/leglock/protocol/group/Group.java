package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.ArrayList;
import java.util.List;

/** Two to six legs that all execute, or of which none does. {@link Catalog} validates it. */
public record Group(GroupId id, List<Leg> legs) implements Encodable {
  public static final int MIN_LEG_COUNT = 2;
  public static final int MAX_LEG_COUNT = 6;

  /** Creates a group from names, such as {@code of("A0007", "basket-1", legs)}. */
  public static Group of(String account, String id, List<Leg> legs) {
    return new Group(new GroupId(NameFormat.ACCOUNT.parse(account), id), List.copyOf(legs));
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
    out.write(id).writeList(legs);
  }

  public static Group decode(Decoder in) {
    return new Group(GroupId.decode(in), in.readList(Leg::decode));
  }
}
