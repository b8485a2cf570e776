package io.leglock.coordinator;

import io.leglock.coordinator.path.LanePaths;
import io.leglock.coordinator.path.TunnelNetwork;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.ConfigRead;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.log.DurableLog;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What all shards on a lane share: its I/O, its configuration and the time of the current event.
 */
public final class LaneContext {
  private static final int MAX_CACHED_ACCOUNTS = 65_536;

  private final Address self;
  private final ShardSettings settings;
  private final TunnelNetwork network;
  private final DurableLog log;
  private final Random random;
  private final Metrics metrics;
  private final LongSupplier unixTimeMs;
  private final VenueHours venueHours;

  /**
   * Each token that this lane has known at a change of the policy. A revoked one has no account.
   */
  private final Map<String, Grant> grantsByTokenName = new HashMap<>();

  private final AllowedTokenCache unrevokedTokens = new AllowedTokenCache();

  /** {@link AccessPolicy#getLimits} is a linear search, and a policy can list every account. */
  private final Int2ObjectHashMap<AccountLimits> limitsByAccount = new Int2ObjectHashMap<>();

  private @Nullable AccessPolicy policyOfLimits;

  Topology topology;
  AccessPolicy policy;
  long policyExpiryNs = Long.MAX_VALUE;
  Supplier<List<Integer>> formerNodes = () -> List.of();
  Consumer<Message> clientBroadcaster = message -> {};
  long nowNs;
  long standingDelayNs;
  boolean shuttingDown;
  boolean isPlacementConfirmed;
  @Nullable Consumer<ConfigRead> configReadListener;

  /** The monotonic clock. A host on which no time passes within an event keeps this default. */
  LongSupplier clockNs = () -> nowNs;

  /** A test replaces it to get collisions. */
  ToLongFunction<GroupKey> idHasher = GroupKey::computeSeededHash;

  /** Messages between the shards of this lane, which its next poll delivers. */
  final ArrayDeque<ShardMessage> localMessages = new ArrayDeque<>();

  private final Set<String> revokedTokenHashes = new HashSet<>();
  private final LanePaths paths = new LanePaths(this);

  LaneContext(
      Address self,
      Topology topology,
      AccessPolicy policy,
      ShardSettings settings,
      Network network,
      DurableLog log,
      Random random,
      Metrics metrics,
      LongSupplier unixTimeMs) {
    this.self = self;
    this.topology = topology;
    this.policy = policy;
    this.settings = settings;
    this.network = new TunnelNetwork(network, random);
    this.log = log;
    this.random = random;
    this.metrics = metrics;
    this.unixTimeMs = unixTimeMs;
    this.venueHours = new VenueHours(this, policy);
  }

  /** Returns the desired nodes of {@code shard}, and those that any shard is leaving. */
  public List<Integer> listPossibleLeaders(int shard) {
    List<Integer> desired = topology.shards().get(shard).nodes();
    List<Integer> former = formerNodes.get();
    return former.isEmpty()
        ? desired
        : Stream.concat(desired.stream(), former.stream()).distinct().toList();
  }

  public int getNode() {
    return self.index();
  }

  /** Returns whether {@code shard} exists and its replicas run on this lane of their nodes. */
  boolean coversShard(int shard) {
    return shard < topology.shards().size() && topology.getLane(shard) == self.lane();
  }

  public ShardSettings getSettings() {
    return settings;
  }

  public int getRingSize() {
    return settings.computeRingSize(topology.shards().size());
  }

  public ToLongFunction<GroupKey> getIdHasher() {
    return idHasher;
  }

  public TunnelNetwork getNetwork() {
    return network;
  }

  /** Sends {@code message} to the replica of its shard on {@code node}, which may be this lane. */
  public void sendToReplica(int node, ShardMessage message) {
    Address receiver = topology.getReplicaAddress(message.shard(), node);
    if (receiver.equals(self)) {
      localMessages.add(message);
    } else {
      network.send(receiver, message);
    }
  }

  /** Sends {@code message} to every gateway thread that is connected to this lane. */
  public void sendToClients(Message message) {
    clientBroadcaster.accept(message);
  }

  Address getSelf() {
    return self;
  }

  public LanePaths getPaths() {
    return paths;
  }

  public Random getRandom() {
    return random;
  }

  public Metrics getMetrics() {
    return metrics;
  }

  public Topology getTopology() {
    return topology;
  }

  public AccessPolicy getPolicy() {
    return policy;
  }

  @SuppressWarnings("ReferenceEquality")
  public AccountLimits getLimits(int account) {
    if (policy.limits().isEmpty()) {
      return AccountLimits.UNLIMITED;
    }
    if (policyOfLimits != policy || limitsByAccount.size() >= MAX_CACHED_ACCOUNTS) {
      policyOfLimits = policy;
      limitsByAccount.clear();
    }
    AccountLimits limits = limitsByAccount.get(account);
    if (limits == null) {
      limits = policy.getLimits(account);
      limitsByAccount.put(account, limits);
    }
    return limits;
  }

  void setPolicy(AccessPolicy next) {
    policy
        .grantsByTokenHash()
        .forEach(
            (hash, grant) ->
                grantsByTokenName.put(
                    grant.name(),
                    next.grantsByTokenHash()
                        .getOrDefault(hash, new Grant(grant.name(), List.of(), false))));
    next.grantsByTokenHash().values().forEach(grant -> grantsByTokenName.put(grant.name(), grant));
    revokedTokenHashes.addAll(policy.grantsByTokenHash().keySet());
    revokedTokenHashes.removeAll(next.grantsByTokenHash().keySet());
    unrevokedTokens.clear();
    policy = next;
  }

  /**
   * Returns whether an earlier policy of this process had {@code token}, and the current lacks it.
   */
  boolean isTokenRevoked(String token) {
    return revokedTokenHashes.contains(AccessPolicy.hashToken(token));
  }

  /** Returns false for an unknown name, since a gateway can have a new token before this node. */
  public boolean isRevoked(String tokenName, int account) {
    if (unrevokedTokens.containsToken(tokenName, account)) {
      return false;
    }
    Grant grant = grantsByTokenName.get(tokenName);
    if (grant != null && grant.mayTrade(account)) {
      unrevokedTokens.addToken(tokenName, account);
      return false;
    }
    return grant != null;
  }

  public VenueHours getVenueHours() {
    return venueHours;
  }

  public long getNowNs() {
    return nowNs;
  }

  /** Returns the present time, which is later than {@link #getNowNs} by any pause in the event. */
  public long readClockNs() {
    return clockNs.getAsLong();
  }

  /**
   * Returns the wall-clock time, for timestamps and for the schedules of venues. No outcome depends
   * on it.
   */
  public long getUnixTimeMs() {
    return unixTimeMs.getAsLong();
  }

  public long getStandingDelayNs() {
    return standingDelayNs;
  }

  public boolean isShuttingDown() {
    return shuttingDown;
  }

  public boolean hasDiskSpace() {
    return log.hasSpaceForNewWork();
  }
}
