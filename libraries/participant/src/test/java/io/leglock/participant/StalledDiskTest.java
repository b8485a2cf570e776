package io.leglock.participant;

import static io.leglock.participant.ScriptedVenue.LEADER;
import static io.leglock.participant.ScriptedVenue.NS_PER_MS;
import static io.leglock.participant.ScriptedVenue.TTL_MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StalledDiskTest extends GroupScript {
  @Test
  void takesNoGroupFromASecondAfterTheTtlUntilTheSyncCompletes() {
    venue.participant.onMessage(LEADER, venue.createReserve(GROUP, 0, 1), venue.nowNs);
    assertThat(isAcceptingAfter(0)).isTrue();
    assertThat(isAcceptingAfter(TTL_MS + 999)).isTrue();
    assertThat(isAcceptingAfter(2)).isFalse();

    venue.pollAndSync();
    assertThat(venue.participant.isAccepting(0)).isTrue();
  }

  private boolean isAcceptingAfter(long delayMs) {
    venue.nowNs += delayMs * NS_PER_MS;
    venue.pollWithoutSync();
    return venue.participant.isAccepting(0);
  }
}
