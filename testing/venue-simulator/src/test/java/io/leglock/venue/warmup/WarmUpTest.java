package io.leglock.venue.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WarmUpTest {

  @Test
  void executesGroupsAndRunsBallotsAtVenues() {
    assertThat(VenueWarmUp.warmUpVenue()).isTrue();
  }
}
