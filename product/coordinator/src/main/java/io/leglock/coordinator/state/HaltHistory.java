package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.client.HaltChange;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A shard's most recent kill switch changes. It is bounded, because each snapshot holds it. The
 * author with the most changes loses the oldest, so that a trader cannot evict those of risk.
 */
public final class HaltHistory implements Encodable {
  private static final int MAX_CHANGE_COUNT = 10_000;

  private final Deque<HaltChange> changes = new ArrayDeque<>();

  private final Map<Integer, HaltChange> lastChangeByAccount = new HashMap<>();

  private final Map<String, Integer> changeCountByAuthor = new HashMap<>();

  void addChange(HaltChange change) {
    changes.add(change);
    lastChangeByAccount.put(change.account(), change);
    changeCountByAuthor.merge(change.author(), 1, Integer::sum);
    if (changes.size() > MAX_CHANGE_COUNT) {
      evictChange();
    }
  }

  private void evictChange() {
    int maxCount = Collections.max(changeCountByAuthor.values());
    Iterator<HaltChange> iterator = changes.iterator();
    HaltChange oldest = iterator.next();
    while (changeCountByAuthor.getOrDefault(oldest.author(), 0) < maxCount) {
      oldest = iterator.next();
    }
    iterator.remove();
    changeCountByAuthor.compute(
        oldest.author(), (author, count) -> maxCount == 1 ? null : maxCount - 1);
    lastChangeByAccount.remove(oldest.account(), oldest);
  }

  public @Nullable HaltChange findLastChange(int account) {
    return lastChangeByAccount.get(account);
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
