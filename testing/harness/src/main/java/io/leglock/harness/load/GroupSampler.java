package io.leglock.harness.load;

import io.leglock.harness.scenario.Workload;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Draws the groups of a {@link Workload}. One thread owns each instance. */
public final class GroupSampler {
  private static final long MID_TICKS = 10_000;
  private static final long LIMIT_OFFSET_TICKS = 25;
  private static final double MIN_QUANTITY = 10;
  private static final double MAX_QUANTITY = 1_000;
  private static final double PARETO_EXPONENT = 1.5;

  private final Workload workload;
  private final SplittableRandom random;
  private final ZipfSampler accounts;
  private final ZipfSampler symbols;
  private final int hotVenue;
  private final int[] coldVenues;

  public GroupSampler(Workload workload, int venueCount, SplittableRandom random) {
    this.workload = workload;
    this.random = random;
    accounts = new ZipfSampler(workload.accountCount());
    symbols = new ZipfSampler(workload.symbolCount());
    hotVenue = workload.getHotVenueIndex();
    coldVenues = new int[venueCount - 1];
    Arrays.setAll(coldVenues, index -> index < hotVenue ? index : index + 1);
  }

  public Group drawGroup() {
    return drawGroup(accounts.drawIndex(random), false);
  }

  /** If {@code doomed}, the limit of the first leg is on the wrong side of the market. */
  Group drawGroup(int account, boolean doomed) {
    Leg[] legs = new Leg[random.nextInt(workload.minLegCount(), workload.maxLegCount() + 1)];
    // The first leg is cold and no other leg shares its venue, so each group has two venues.
    legs[0] = drawLeg(drawColdVenue(0), doomed ? -LIMIT_OFFSET_TICKS : LIMIT_OFFSET_TICKS);
    for (int index = 1; index < legs.length; index++) {
      legs[index] = drawLeg(drawLaterVenue(index), LIMIT_OFFSET_TICKS);
    }
    UUID id = new UUID(random.nextLong(), random.nextLong());
    return new Group(GroupId.ofUuid(account, id), List.of(legs));
  }

  private int drawLaterVenue(int legIndex) {
    double hotLegCount = workload.getMeanHotLegCount();
    if (workload.distinctVenues()) {
      int coldVenue = drawColdVenue(legIndex);
      return legIndex == 1 && random.nextDouble() < hotLegCount ? hotVenue : coldVenue;
    }
    boolean hot = random.nextDouble() * (workload.getMeanLegCount() - 1) < hotLegCount;
    return hot || coldVenues.length == 1 ? hotVenue : drawColdVenue(1);
  }

  /** One step of a Fisher-Yates shuffle: avoids the venues before {@code position}. */
  private int drawColdVenue(int position) {
    int index = random.nextInt(position, coldVenues.length);
    int venue = coldVenues[index];
    coldVenues[index] = coldVenues[position];
    coldVenues[position] = venue;
    return venue;
  }

  private Leg drawLeg(int venue, long limitOffsetTicks) {
    double quantity = MIN_QUANTITY * Math.exp(random.nextExponential() / PARETO_EXPONENT);
    boolean buy = random.nextBoolean();
    return new Leg(
        venue,
        symbols.drawIndex(random),
        buy ? Side.BUY : Side.SELL,
        Math.round(Math.min(quantity, MAX_QUANTITY)),
        buy ? MID_TICKS + limitOffsetTicks : MID_TICKS - limitOffsetTicks);
  }
}
