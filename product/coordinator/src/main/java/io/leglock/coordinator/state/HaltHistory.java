package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.client.HaltChange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** A shard's most recent kill switch changes. It is bounded, because each snapshot holds it. */
public final class HaltHistory implements Encodable {
  private static final int MAX_CHANGE_COUNT = 10_000;

  private final Deque<HaltChange> changes = new ArrayDeque<>();

  void addChange(HaltChange change) {
    changes.add(change);
    if (changes.size() > MAX_CHANGE_COUNT) {
      changes.removeFirst();
    }
  }

  public List<HaltChange> listChanges() {
    return List.copyOf(changes);
  }

  @Override
  public void encode(Encoder out) {
    out.writeList(listChanges());
  }

  static HaltHistory decode(Decoder in) {
    HaltHistory history = new HaltHistory();
    in.readList(HaltChange::decode).forEach(history::addChange);
    return history;
  }
}
