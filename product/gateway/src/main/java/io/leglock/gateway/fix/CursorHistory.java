package io.leglock.gateway.fix;

import java.util.Iterator;
import java.util.Objects;
import java.util.TreeMap;

/** The feed cursors from which a drop copy can create its earlier reports again. */
final class CursorHistory {
  private static final int MAX_CURSOR_COUNT = 1_024;

  private final TreeMap<Integer, String> cursorsBySequence = new TreeMap<>();

  CursorHistory(String firstCursor) {
    cursorsBySequence.put(0, firstCursor);
  }

  /** Records that the messages before {@code sequence} hold every fill before {@code cursor}. */
  void addCursor(int sequence, String cursor) {
    cursorsBySequence.put(sequence, cursor);
    if (cursorsBySequence.size() > MAX_CURSOR_COUNT) {
      // An earlier cursor only repeats more fills, so every second one can be removed.
      Iterator<Integer> sequences = cursorsBySequence.keySet().iterator();
      for (int index = 0; sequences.hasNext(); index++) {
        sequences.next();
        if (index % 2 == 1) {
          sequences.remove();
        }
      }
    }
  }

  /**
   * Returns a cursor that precedes every fill of the messages from {@code sequence} on, and removes
   * the later ones, which lie beyond fills that the reader lacks.
   */
  String rewindCursor(int sequence) {
    cursorsBySequence.tailMap(sequence, /* inclusive= */ false).clear();
    return Objects.requireNonNull(cursorsBySequence.floorEntry(sequence)).getValue();
  }
}
