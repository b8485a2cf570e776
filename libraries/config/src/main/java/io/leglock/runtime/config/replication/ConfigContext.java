package io.leglock.runtime.config.replication;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.message.ConfigMessage;
import java.util.List;
import java.util.Random;

/**
 * What the parts of a {@link ConfigActor} share.
 *
 * @param token a gateway's service token, or empty at a node or a venue
 * @param nonce identifies this start of the process
 */
public record ConfigContext(
    Address self, String token, ConfigStore store, Network network, Random random, long nonce) {
  ConfigContext(Address self, String token, ConfigStore store, Network network, Random random) {
    this(self, token, store, network, random, random.nextLong());
  }

  boolean isNode() {
    return self.role() == Address.Role.COORDINATOR;
  }

  public boolean isSelf(int node) {
    return isNode() && node == self.index();
  }

  /** Does nothing if {@code node} is this process, or has been removed. */
  public void pollNode(int node, long nowNs) {
    if (!isSelf(node) && !store.isRefused(node)) {
      sendPoll(Address.ofCoordinator(node, 0), /* requestsText= */ false, nowNs);
    }
  }

  public void sendPoll(Address receiver, boolean requestsText, long nowNs) {
    ConfigPoll poll = new ConfigPoll(nonce, nowNs, requestsText, token, createReportedVersion());
    network.send(receiver, new ConfigMessage(ConfigMessage.Kind.POLL, poll));
  }

  public ReportedConfigVersion createReportedVersion() {
    String source = isNode() ? NameFormat.COORDINATOR.format(self.index()) : "";
    return store
        .findMissingVersion()
        .orElseGet(() -> new ReportedConfigVersion(source, store.getVersion()));
  }

  public List<Integer> listShardNodes(int shard) {
    return store.getTopology().shards().get(shard).nodes();
  }

  /** Returns the nodes of the shards that are placed on {@code node}. */
  public List<Integer> listPeers(int node) {
    return store.getTopology().shards().stream()
        .map(ShardPlacement::nodes)
        .filter(nodes -> nodes.contains(node))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  public int selectRandomNode() {
    return random.nextInt(store.getTopology().coordinators().size());
  }

  public <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
