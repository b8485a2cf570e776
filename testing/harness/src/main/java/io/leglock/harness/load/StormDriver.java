package io.leglock.harness.load;

import io.leglock.protocol.group.Group;
import java.util.List;

/** Resends groups as fast as it can, on connections of its own, beside the scheduled load. */
final class StormDriver extends ClientDriver {
  private List<Group> groups = List.of();
  private int remainingCount;

  StormDriver(RecordingClient client) {
    super(client);
  }

  void beginStorm(List<Group> oldestFirst, int repeatCount) {
    groups = oldestFirst;
    remainingCount = groups.size() * repeatCount;
  }

  @Override
  public long poll(long nowNs) {
    // Each pass starts with the newest groups, which are the open ones.
    for (int count = 0; count < MAX_BATCH_SIZE && remainingCount > 0; count++) {
      client.resubmitGroup(
          groups.get(--remainingCount % groups.size()), (result, resultNs) -> {}, nowNs);
    }
    long deadlineNs = client.actor().poll(nowNs);
    finished = remainingCount == 0 && client.actor().getOpenRequestCount() == 0;
    return remainingCount > 0 ? nowNs : deadlineNs;
  }
}
