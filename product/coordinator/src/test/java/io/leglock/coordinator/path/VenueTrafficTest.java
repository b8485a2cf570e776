package io.leglock.coordinator.path;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import java.util.List;
import org.junit.jupiter.api.Test;

class VenueTrafficTest {
  private static final int UNUSED_VENUE = 3;

  private final VenueTraffic traffic = new VenueTraffic();

  @Test
  void shareOfAVenueThatLosesItsTrafficDecaysToThatOfAnUnusedVenueAndRecovers() {
    countSubmissions(0, 1, 100_000);
    countSubmissions(1, 2, 500_000);

    assertThat(traffic.getShare(0)).isEqualTo(traffic.getShare(UNUSED_VENUE)).isPositive();
    assertThat(traffic.getShare(1)).isEqualTo(1);

    countSubmissions(0, 1, 100_000);

    assertThat(traffic.getShare(0)).isGreaterThan(0.9);
  }

  private void countSubmissions(int firstVenue, int secondVenue, int submissionCount) {
    List<Leg> legs =
        List.of(
            new Leg(firstVenue, 1, Side.BUY, 10, 100), new Leg(secondVenue, 2, Side.SELL, 10, 100));
    GroupView group = GroupView.of(Group.of("A0001", "basket", legs));
    for (int count = 0; count < submissionCount; count++) {
      traffic.countSubmission(group);
    }
  }
}
