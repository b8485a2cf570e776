package io.leglock.venue.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WarmUpTest {

  @Test
  void executesGroupsAndRunsBallotsAtVenues() {
    assertThat(VenueWarmUp.warmUpVenue()).isTrue();
  }

  @Test
  void keepsExecutingGroupsInLaterLoadRounds() {
    VenueWarmUp warmUp = new VenueWarmUp();
    for (int round = 0; round < 20; round++) {
      int previousCount = warmUp.getExecutionCount();
      warmUp.runLoadRound();
      assertThat(warmUp.getExecutionCount() - previousCount).isGreaterThan(200);
    }
  }
}
