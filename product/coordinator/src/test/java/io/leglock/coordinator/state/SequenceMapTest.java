package io.leglock.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SequenceMapTest {
  @Test
  void matchesAHashMapOverSeveralTurnsOfTheRing() {
    Random random = new Random(1);
    SequenceMap<Long> actual = new SequenceMap<>();
    Map<Long, Long> expected = new HashMap<>();
    for (long sequence = 0; sequence < 20_000; sequence++) {
      actual.put(sequence, sequence);
      expected.put(sequence, sequence);
      long removed = random.nextLong(sequence + 10);
      actual.remove(removed);
      expected.remove(removed);
      long probed = random.nextLong(sequence + 10);
      assertThat(actual.get(probed)).isEqualTo(expected.get(probed));
    }
    assertThat(actual.listValues().stream().sorted())
        .isEqualTo(expected.values().stream().sorted().toList());
  }
}
