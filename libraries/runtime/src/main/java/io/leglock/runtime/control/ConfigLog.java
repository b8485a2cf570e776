package io.leglock.runtime.control;

import io.leglock.client.RequestFailedException;
import io.leglock.consensus.Replica;
import io.leglock.consensus.ReplicaHost;
import io.leglock.consensus.ReplicatedStateMachine;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.FixedSettings;
import io.leglock.runtime.config.MarketChange;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of the Raft group that orders config changes. Each entry is a whole config
 * with its author. The leader validates a change before it logs it, and adopts it once it is
 * committed. All other processes then get it through their {@link ConfigFollower}.
 */
final class ConfigLog implements ReplicatedStateMachine {
  /** The group runs on the nodes of this shard, and moves with it. */
  static final int HOST_SHARD = 0;

  private static final int FORMAT_VERSION = 1;

  /** An entry holds one change, and a snapshot all of them. {@code text} is the last config. */
  private record Changes(List<ConfigChange> changes, String text) {
    byte[] encodeBytes() {
      return new Encoder()
          .writeInt(FORMAT_VERSION)
          .writeList(changes)
          .writeString(text)
          .toByteArray();
    }

    static Changes decodeBytes(byte[] data) {
      Decoder in = new Decoder(data);
      FieldChecks.requireRange(
          "config log format version", in.readInt(), FORMAT_VERSION, FORMAT_VERSION);
      return new Changes(in.readList(ConfigChange::decode), in.readString());
    }
  }

  private final int node;
  private final ConfigStore store;
  private final ReplicaHost host;
  private final InstantSource clock;
  private final List<ConfigChange> history = new ArrayList<>();
  private String lastText = "";
  private @Nullable Replica replica;
  private boolean isLeader;
  private @Nullable CompletableFuture<ConfigChange> pendingChange;

  ConfigLog(int node, ConfigStore store, ReplicaHost host, InstantSource clock) {
    this.node = node;
    this.store = store;
    this.host = host;
    this.clock = clock;
  }

  void onConsensusMessage(Address sender, byte[] payload, long nowNs) {
    host.onMessage(sender, new ConsensusMessage(HOST_SHARD, payload), nowNs);
  }

  /** {@code isCaughtUp} tells whether a config that is not committed is a quorum's newest. */
  long poll(boolean isCaughtUp, long nowNs) {
    if (isCaughtUp || store.getVersion().isCommitted()) {
      applyPlacement();
    }
    if (isLeader && history.isEmpty() && pendingChange == null && isCaughtUp) {
      var unused =
          appendChange(
              ConfigChange.FILE_AUTHOR,
              "initial config",
              ConfigRecord.of(findInitialNodes(), store.getConfig()));
    }
    return host.poll(nowNs);
  }

  /**
   * Logs {@code next}, which must be the next revision or a repetition of the current one.
   *
   * @throws IllegalArgumentException if the change is invalid
   * @throws RequestFailedException if this node does not lead, or the token or revision is wrong
   */
  CompletableFuture<ConfigChange> proposeChange(String token, ClusterConfig next) {
    Grant author = authorizeAtLeader(token);
    ClusterConfig current = store.getConfig();
    if (next.equals(current)) {
      return CompletableFuture.completedFuture(history.get(history.size() - 1));
    }
    if (next.revision() != current.revision() + 1) {
      throw new RequestFailedException(
          ErrorCode.CONFLICT,
          "revision is %d: expected %d".formatted(next.revision(), current.revision() + 1));
    }
    FixedSettings.validateChange(current, next);
    Markets markets = loadValidMarkets(next);
    if (!next.toAccessPolicy(markets).isAdmin(token)) {
      throw new IllegalArgumentException(
          "the change revokes its own token \"%s\": put another admin token in admin.token first"
              .formatted(author.name()));
    }
    List<String> marketChanges = new MarketChange(store.getMarkets(), markets).describeChanges();
    return appendChange(
        author.name(),
        ConfigDiff.describeChanges(current, next, marketChanges),
        store.getRecord().withConfig(next));
  }

  private Markets loadValidMarkets(ClusterConfig next) {
    if (!store.listMissingHashes().isEmpty()) {
      throw new RequestFailedException(
          ErrorCode.NO_QUORUM, store.findMissingTableReason().orElseThrow());
    }
    List<String> missingHashes = store.getMarketStore().loadTables(next.toCatalog().manifest());
    if (!missingHashes.isEmpty()) {
      throw new IllegalArgumentException(
          "C%d lacks the market table %s: run `leglock markets apply`"
              .formatted(node, missingHashes.get(0)));
    }
    Markets markets = store.getMarketStore().createMarkets(next.toCatalog());
    new MarketChange(store.getMarkets(), markets).requireStableIntegers();
    next.validateAccounts(markets);
    return markets;
  }

  List<ConfigChange> listChanges(String token) {
    authorizeAtLeader(token);
    return List.copyOf(history);
  }

  private Grant authorizeAtLeader(String token) {
    // With one change at a time, each is validated against the state to which it is applied.
    if (!isLeader || history.isEmpty() || pendingChange != null) {
      throw createUnavailableError();
    }
    Grant grant = store.getPolicy().findGrant(token);
    if (grant == null || !grant.admin()) {
      throw new RequestFailedException(ErrorCode.FORBIDDEN, "the token is not an admin token");
    }
    return grant;
  }

  private CompletableFuture<ConfigChange> appendChange(
      String author, String description, ConfigRecord next) {
    String time = clock.instant().truncatedTo(ChronoUnit.MILLIS).toString();
    ConfigChange change = new ConfigChange(next.config().revision(), author, time, description);
    if (replica == null
        || !replica.propose(new Changes(List.of(change), next.formatText()).encodeBytes())) {
      return CompletableFuture.failedFuture(createUnavailableError());
    }
    pendingChange = new CompletableFuture<>();
    return pendingChange;
  }

  private RequestFailedException createUnavailableError() {
    return new RequestFailedException(
        ErrorCode.NO_QUORUM,
        "C%d cannot write to the config log, which needs a majority of %s"
            .formatted(
                node, String.join(", ", store.getConfig().shards().get(HOST_SHARD).nodes())));
  }

  private void applyPlacement() {
    List<Integer> nodes = store.getTopology().shards().get(HOST_SHARD).nodes();
    if (replica != null && !replica.isRemoved()) {
      replica.setDesiredNodes(nodes);
      return;
    }
    ShardPlacement placement = new ShardPlacement(findInitialNodes(), nodes);
    if (nodes.contains(node)
        || (replica == null && !host.listStoredShards().isEmpty())
        || (placement.initialNodes().contains(node) && !host.isRemovedFrom(HOST_SHARD))) {
      history.clear();
      replica = host.openReplica(HOST_SHARD, placement, this);
    }
  }

  /** A cluster from before the config log may have drained its shards' initial nodes. */
  private List<Integer> findInitialNodes() {
    return store.getVersion().isCommitted()
        ? store.getRecord().initialLogNodes()
        : store.getTopology().shards().get(HOST_SHARD).nodes();
  }

  @Override
  public void apply(byte[] entry) {
    Changes applied = Changes.decodeBytes(entry);
    history.addAll(applied.changes());
    lastText = applied.text();
    publishIfLeader();
    if (pendingChange != null) {
      pendingChange.complete(history.get(history.size() - 1));
      pendingChange = null;
    }
  }

  @Override
  public Snapshot takeSnapshot() {
    return new Snapshot(new Changes(history, lastText).encodeBytes(), () -> true);
  }

  @Override
  public boolean prepareSnapshot(byte[] data, int sourceNode) {
    return true;
  }

  @Override
  public void installSnapshot(byte[] data) {
    history.clear();
    apply(data);
  }

  /** An empty log is never lost: its leader refills it from a quorum's stored config. */
  @Override
  public boolean hasJoined() {
    return false;
  }

  @Override
  public boolean canLead() {
    return true;
  }

  @Override
  public void onLeadershipAcquired(int term) {
    isLeader = true;
    publishIfLeader();
  }

  @Override
  public void onLeadershipLost() {
    isLeader = false;
    if (pendingChange != null) {
      pendingChange.completeExceptionally(
          new RequestFailedException(ErrorCode.UNKNOWN, "the config log's leader changed"));
      pendingChange = null;
    }
  }

  /** A follower may be replaying revisions from before its own node was added. */
  private void publishIfLeader() {
    if (isLeader && !history.isEmpty()) {
      store.adoptIfNewer(ConfigRecord.parseText("the config log's last entry", lastText));
    }
  }
}
