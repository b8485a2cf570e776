package io.leglock.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SequenceTableTest {
  @Test
  void agreesWithAMapThroughOverflowsAndBursts() {
    Random random = new Random(1);
    SequenceTable<Object> table = new SequenceTable<>(8, Object::new);
    Map<Long, Object> expectedRows = new HashMap<>();
    List<Long> sequences = new ArrayList<>();
    long nextSequence = 0;
    for (int step = 0; step < 20_000; step++) {
      boolean isGrowing = step / 100 % 2 == 0;
      if (sequences.isEmpty() || random.nextInt(10) < (isGrowing ? 7 : 2)) {
        nextSequence += random.nextInt(50) == 0 ? 1L << 40 : 1;
        Object row = table.addRow(nextSequence);
        assertThat(expectedRows).doesNotContainValue(row);
        expectedRows.put(nextSequence, row);
        sequences.add(nextSequence);
      } else {
        long sequence = sequences.remove(random.nextInt(sequences.size()));
        table.removeRow(sequence);
        expectedRows.remove(sequence);
      }

      long probedSequence = nextSequence - random.nextInt(40);
      assertThat(table.findRow(probedSequence)).isSameAs(expectedRows.get(probedSequence));
      assertThat(table.getRowCount()).isEqualTo(expectedRows.size());
      assertThat(table.listRows()).containsExactlyInAnyOrderElementsOf(expectedRows.values());
    }
  }
}
