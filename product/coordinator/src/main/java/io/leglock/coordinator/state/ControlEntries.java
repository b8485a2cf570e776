package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The {@linkplain ShardHistory#getEntryNumber entry} that last set each control of one kind: the
 * halt of an account, or the close of an epoch day.
 */
final class ControlEntries implements Encodable {
  private final SortedMap<Integer, Long> entryNumberByKey = new TreeMap<>();

  void recordChange(int key, boolean isSet, long entryNumber) {
    if (isSet && entryNumber > 0) {
      entryNumberByKey.put(key, entryNumber);
    } else {
      entryNumberByKey.remove(key);
    }
  }

  /** Returns whether a history that shares {@code sharedCount} entries had set the control. */
  boolean isShared(int key, long sharedCount) {
    return entryNumberByKey.getOrDefault(key, 1L) <= sharedCount;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(entryNumberByKey.size());
    entryNumberByKey.forEach((key, number) -> out.writeSignedLong(key).writeLong(number));
  }

  static ControlEntries decode(Decoder in) {
    ControlEntries entries = new ControlEntries();
    in.readList(pair -> List.of(pair.readSignedLong(), pair.readLong()))
        .forEach(pair -> entries.entryNumberByKey.put(pair.get(0).intValue(), pair.get(1)));
    return entries;
  }
}
