package io.leglock.harness.load;

import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Group;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The clients of one thread. Each has its own connection, so no two share a write. */
final class ClientPool {
  private final List<RecordingClient> clients;
  private final int @Nullable [] accounts;

  /** {@code accounts} has that of each client in ascending order, or is null if they share all. */
  ClientPool(List<RecordingClient> clients, int @Nullable [] accounts) {
    this.clients = clients;
    this.accounts = accounts;
  }

  /** Returns the client that sends every request about {@code group}. */
  RecordingClient selectClient(Group group) {
    if (accounts != null) {
      return clients.get(Arrays.binarySearch(accounts, group.id().account()));
    }
    // The low bits of the hash select the shard, and the thread of a trace.
    return clients.get(
        clients.size() == 1
            ? 0
            : Math.floorMod(group.id().computeHash() >> Integer.SIZE, clients.size()));
  }

  CompletableFuture<Topology> getTopology() {
    return clients.get(0).getTopology();
  }

  boolean isIdle() {
    return clients.stream().allMatch(RecordingClient::isIdle);
  }

  boolean areStreamsCaughtUp() {
    return clients.stream().allMatch(RecordingClient::isStreamCaughtUp);
  }
}
