package io.leglock.harness.load;

import io.leglock.protocol.group.Group;
import java.util.List;

/** Resends groups as fast as it can, on connections of its own, beside the scheduled load. */
final class StormDriver extends ClientDriver {
  private List<Group> groups = List.of();
  private int remainingCount;

  StormDriver(ClientPool clients) {
    super(clients);
  }

  void beginStorm(List<Group> oldestFirst, int repeatCount) {
    groups = oldestFirst;
    remainingCount = groups.size() * repeatCount;
  }

  @Override
  public long poll(long nowNs) {
    // Each pass starts with the newest groups, which are the open ones.
    for (int count = 0; count < MAX_BATCH_SIZE && remainingCount > 0; count++) {
      Group group = groups.get(--remainingCount % groups.size());
      clients.selectClient(group).resubmitGroup(group, result -> {}, nowNs);
    }
    finished = remainingCount == 0 && clients.isIdle();
    return remainingCount > 0 ? nowNs : nowNs + MAX_POLL_INTERVAL_NS;
  }
}
