package io.leglock.protocol.table;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Arrays;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RowRingTest {
  @SuppressWarnings("ArrayRecordComponent")
  private record ExpectedRow(int row, byte[] firstString, byte[] secondString) {}

  private final RowRing<String> ring = new RowRing<>(8, 13, 6, 10);

  @Test
  void reusesClearedRowAfterWrapAround() {
    int row = ring.addRow(3);
    ring.setLong(row, 0, -1);
    ring.setByte(row, 12, 1);
    ring.setString(row, 1, new byte[40], 0, 40);
    ring.setAttachment(row, "attachment");
    ring.removeRow(row);

    assertEquals(row, ring.addRow(11));
    assertEquals(RowRing.NO_ROW, ring.findRow(3));
    assertEquals(0, ring.getLong(row, 0));
    assertEquals(0, ring.getByte(row, 12));
    assertEquals(0, ring.getStringLength(row, 1));
    assertNull(ring.getAttachment(row));
  }

  @Test
  void findsOverflowRowAfterRingRowIsFreedAndReusesIt() {
    int ringRow = ring.addRow(0);
    int overflowRow = ring.addRow(8);
    ring.removeRow(ringRow);

    assertEquals(overflowRow, ring.findRow(8));
    assertThrows(IllegalArgumentException.class, () -> ring.addRow(8));
    ring.removeRow(overflowRow);
    assertEquals(ringRow, ring.addRow(16));
    assertEquals(overflowRow, ring.addRow(24));
  }

  @Test
  void rejectsNegativeSequenceAndFreeRow() {
    assertEquals(RowRing.NO_ROW, ring.findRow(-1));
    assertThrows(IllegalArgumentException.class, () -> ring.addRow(-1));
    assertThrows(IllegalArgumentException.class, () -> ring.removeRow(0));
  }

  @Test
  void matchesTreeMapUnderRandomOperations() {
    Random random = new Random(1);
    TreeMap<Long, ExpectedRow> expectedRows = new TreeMap<>();
    for (int step = 0; step < 3_000; step++) {
      long sequence = (1L << 32) - 100 + step / 10 + random.nextInt(20);
      ExpectedRow previous = expectedRows.remove(sequence);
      if (previous != null && random.nextInt(4) > 0) {
        ring.removeRow(previous.row());
        assertEquals(RowRing.NO_ROW, ring.findRow(sequence));
      } else {
        int row = previous == null ? ring.addRow(sequence) : previous.row();
        ring.setLong(row, 0, -sequence);
        ring.setInt(row, 8, (int) sequence);
        ring.setAttachment(row, "group " + sequence);
        expectedRows.put(
            sequence,
            new ExpectedRow(row, writeString(row, 0, random), writeString(row, 1, random)));
      }
      assertEquals(expectedRows.size(), ring.getRowCount());
      assertArrayEquals(
          expectedRows.keySet().stream().mapToLong(Long::longValue).toArray(),
          ring.listSequences());
      expectedRows.forEach(this::assertRow);
    }
  }

  private void assertRow(long sequence, ExpectedRow expected) {
    int row = ring.findRow(sequence);
    assertEquals(expected.row(), row);
    assertEquals(-sequence, ring.getLong(row, 0));
    assertEquals((int) sequence, ring.getInt(row, 8));
    assertEquals("group " + sequence, ring.getAttachment(row));
    assertArrayEquals(expected.firstString(), readString(row, 0));
    assertArrayEquals(expected.secondString(), readString(row, 1));
  }

  private byte[] writeString(int row, int string, Random random) {
    byte[] source = new byte[1 + random.nextInt(14)];
    random.nextBytes(source);
    ring.setString(row, string, source, 1, source.length - 1);
    return Arrays.copyOfRange(source, 1, source.length);
  }

  private byte[] readString(int row, int string) {
    int offset = ring.getStringOffset(row, string);
    return Arrays.copyOfRange(
        ring.getStringBuffer(row, string), offset, offset + ring.getStringLength(row, string));
  }
}
