package io.leglock.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SequenceTableTest {
  @ParameterizedTest
  @CsvSource({"8, 100", "1024, 500"})
  void agreesWithAMapThroughOverflowsAndBursts(int maxRingSize, int burstStepCount) {
    Random random = new Random(1);
    SequenceTable<Object> table = new SequenceTable<>(maxRingSize, Object::new);
    Map<Long, Object> expectedRows = new HashMap<>();
    List<Long> sequences = new ArrayList<>();
    long nextSequence = 0;
    for (int step = 0; step < 20_000; step++) {
      boolean isGrowing = step / burstStepCount % 2 == 0;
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

  @Test
  void ringFollowsTheRowCount() {
    SequenceTable<Object> table = new SequenceTable<>(4_096, Object::new);
    Object stuckRow = table.addRow(0);

    assertThat(countRowsInRotation(table, 1, 1_000)).isBetween(1_000, 2_048);
    assertThat(countRowsInRotation(table, 100_001, 10)).isBetween(10, 128);
    assertThat(table.listRows()).containsExactly(stuckRow);
  }

  /** Returns the distinct rows in the second half of 50,000 that each stay for {@code rowCount}. */
  private static int countRowsInRotation(SequenceTable<Object> table, long start, int rowCount) {
    Set<Object> rows = new HashSet<>();
    for (int step = 0; step < 50_000 + rowCount; step++) {
      if (step == 25_000) {
        rows.clear();
      }
      if (step < 50_000) {
        rows.add(table.addRow(start + step));
      }
      if (step >= rowCount) {
        table.removeRow(start + step - rowCount);
      }
    }
    return rows.size();
  }
}
