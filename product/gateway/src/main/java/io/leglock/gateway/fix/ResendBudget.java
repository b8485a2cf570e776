package io.leglock.gateway.fix;

import java.util.Collections;
import java.util.Comparator;
import java.util.Set;
import java.util.WeakHashMap;

/** Bounds the memory of a process's resend stores. The largest one loses its oldest messages. */
final class ResendBudget {
  static final ResendBudget PROCESS = new ResendBudget();

  private final long maxBytes = Runtime.getRuntime().maxMemory() / 4;
  private final Set<ResendStore> stores = Collections.newSetFromMap(new WeakHashMap<>());

  private ResendBudget() {}

  /** The caller must not hold the lock of any store. */
  synchronized void onStoreGrown(ResendStore store) {
    stores.add(store);
    while (stores.stream().mapToLong(ResendStore::getCapacityBytes).sum() > maxBytes) {
      Collections.max(stores, Comparator.comparingInt(ResendStore::getCapacityBytes))
          .removeOldestChunk();
    }
  }
}
