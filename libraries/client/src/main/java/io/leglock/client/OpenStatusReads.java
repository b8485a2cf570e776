package io.leglock.client;

import io.leglock.protocol.group.GroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a status from going back within one client. An outcome on one connection can overtake an
 * earlier PENDING on another, so the overtaken read reports the outcome instead.
 */
final class OpenStatusReads {
  private final Map<GroupId, List<StatusRequest>> readsById = new HashMap<>();

  void addRead(StatusRequest read) {
    readsById.computeIfAbsent(read.id, unused -> new ArrayList<>(1)).add(read);
  }

  void removeRead(StatusRequest read) {
    List<StatusRequest> reads = readsById.get(read.id);
    if (reads != null && reads.remove(read) && reads.isEmpty()) {
      readsById.remove(read.id);
    }
  }

  void shareResult(GroupResult result) {
    if (result.outcome() != null && !readsById.isEmpty()) {
      List<StatusRequest> reads = readsById.remove(result.id());
      if (reads != null) {
        for (StatusRequest read : reads) {
          read.reportedOutcome = result;
        }
      }
    }
  }
}
