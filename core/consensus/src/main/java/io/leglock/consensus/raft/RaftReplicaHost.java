package io.leglock.consensus.raft;

import io.leglock.consensus.ConsensusSettings;
import io.leglock.consensus.Health;
import io.leglock.consensus.Replica;
import io.leglock.consensus.ReplicaHost;
import io.leglock.consensus.ReplicatedStateMachine;
import io.leglock.consensus.ResumeResult;
import io.leglock.consensus.Resumption;
import io.leglock.consensus.log.LogSummary;
import io.leglock.consensus.log.ShardLog;
import io.leglock.consensus.log.SnapshotImage;
import io.leglock.consensus.log.StoredShard;
import io.leglock.consensus.raft.PeerMessage.Probe;
import io.leglock.consensus.raft.PeerMessage.ProbeReply;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.log.DurableLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The Raft replicas of one lane. It applies entries only from {@link #poll}. */
public final class RaftReplicaHost implements ReplicaHost {
  private final ConsensusContext context;
  private final LaneClock clock;
  private final DurableLog log;
  private final Checkpointer checkpointer;
  private final Map<Integer, StoredShard> closedShards;
  private final List<Integer> storedShards;
  private final Map<Integer, LogSummary> summariesOfOpeningShards = new HashMap<>();
  private final List<RaftReplica> replicas = new ArrayList<>();
  private final Int2ObjectHashMap<RaftReplica> replicasByShard = new Int2ObjectHashMap<>();

  /**
   * Reads {@code log}, which blocks.
   *
   * @param random the source of restart nonces, which must differ between starts of a node
   */
  public RaftReplicaHost(
      Address self, DurableLog log, Network network, Random random, Metrics metrics, long nowNs) {
    this(self, log, network, random, metrics, nowNs, ConsensusSettings.DEFAULT);
  }

  public RaftReplicaHost(
      Address self,
      DurableLog log,
      Network network,
      Random random,
      Metrics metrics,
      long nowNs,
      ConsensusSettings settings) {
    this.log = log;
    clock = new LaneClock(nowNs);
    context =
        new ConsensusContext(
            self, network, random, metrics, settings, clock, new LaneDelay(log, clock));
    closedShards = StoredShard.readShards(log, metrics);
    storedShards =
        closedShards.entrySet().stream()
            .filter(stored -> stored.getValue().hasReplica())
            .map(Map.Entry::getKey)
            .toList();
    checkpointer = new Checkpointer(context, log);
  }

  /** Returns the content of {@code message} as text, for traces. */
  public static String describeMessage(ConsensusMessage message) {
    return Envelope.decode(message.payload()).message().toString();
  }

  @Override
  public List<Integer> listStoredShards() {
    return storedShards;
  }

  @Override
  public boolean isRemovedFrom(int shard) {
    StoredShard stored = closedShards.get(shard);
    return stored != null && stored.getTombstone() != null;
  }

  @Override
  public byte @Nullable [] findStoredSnapshot(int shard) {
    SnapshotImage snapshot = closedShards.getOrDefault(shard, new StoredShard()).getSnapshot();
    return snapshot == null ? null : snapshot.data();
  }

  @Override
  public void deferOpening(int shard, ShardPlacement placement) {
    summariesOfOpeningShards.put(
        shard,
        closedShards.getOrDefault(shard, new StoredShard()).summarizeLog(placement.initialNodes()));
  }

  @Override
  public Set<Integer> listKnownVoters(int shard) {
    RaftReplica replica = replicasByShard.get(shard);
    return replica != null
        ? replica.listKnownVoters()
        : summariesOfOpeningShards.getOrDefault(shard, LogSummary.EMPTY).listVoters();
  }

  @Override
  public Replica openReplica(int shard, ShardPlacement placement, ReplicatedStateMachine machine) {
    if (replicasByShard.containsKey(shard)) {
      throw new IllegalStateException("shard " + shard + " is already open on " + context.self());
    }
    RaftReplica replica =
        new RaftReplica(
            context,
            shard,
            new ShardLog(log, shard),
            closedShards.getOrDefault(shard, new StoredShard()),
            placement,
            machine);
    closedShards.remove(shard);
    summariesOfOpeningShards.remove(shard);
    replicas.add(replica);
    replicasByShard.put(shard, replica);
    return replica;
  }

  /**
   * Ends the votes and acknowledgements of every open replica for good. While voters are down, each
   * leaves a record with its peers, with which its next start needs only a majority that includes
   * itself.
   */
  public void beginStop() {
    replicas.forEach(RaftReplica::beginStop);
  }

  /** Returns whether no replica waits for a peer to take its record. Waiting is optional. */
  public boolean isStopComplete() {
    return replicas.stream().allMatch(RaftReplica::isStopComplete);
  }

  /**
   * Ends the restarted replicas' wait for dead nodes, and returns each shard's result. With an old
   * disk here, this can lose entries that only this node and a dead one had.
   */
  public Map<Integer, ResumeResult> resumeWithout(Resumption resumption) {
    Map<Integer, ResumeResult> results = new TreeMap<>();
    for (RaftReplica replica : replicas) {
      results.put(replica.getShard(), replica.resumeWithout(resumption));
    }
    return results;
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    if (sender.role() != Address.Role.COORDINATOR
        || !(message instanceof ConsensusMessage received)) {
      context.metrics().countEvent("raft_message_rejected");
      return;
    }
    Envelope envelope;
    try {
      envelope = Envelope.decode(received.payload());
    } catch (MalformedDataException e) {
      context.metrics().countEvent("raft_message_rejected");
      return;
    }
    clock.setNowNs(nowNs);
    clock.recordContact(sender.index());
    RaftReplica replica = replicasByShard.get(received.shard());
    if (replica != null) {
      replica.onEnvelope(sender.index(), envelope);
    } else if (envelope.message() instanceof Probe probe) {
      answerProbe(received.shard(), sender.index(), probe);
    }
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    if (peer.role() == Address.Role.COORDINATOR && peer.lane() == context.self().lane()) {
      clock.setNowNs(nowNs);
      replicas.forEach(replica -> replica.onDisconnect(peer.index()));
    }
  }

  /** Starts the sync and the replication of new entries before the poll applies earlier ones. */
  @Override
  public void onInputEnd(long nowNs) {
    clock.setNowNs(nowNs);
    log.flush();
    replicas.forEach(RaftReplica::sendOutput);
  }

  @Override
  public long poll(long nowNs) {
    clock.setNowNs(nowNs);

    boolean isTick = clock.advanceTick();
    long deadlineNs = clock.getNextTickNs();
    for (int index = replicas.size() - 1; index >= 0; index--) {
      RaftReplica replica = replicas.get(index);
      if (isTick) {
        replica.onTick(context.settings().maxRetainedBytes() / replicas.size());
      }
      deadlineNs = Math.min(deadlineNs, replica.poll());
      if (replica.isRemoved()) {
        replicas.remove(index);
        replicasByShard.remove(replica.getShard());
        closedShards.put(replica.getShard(), replica.getRemovedState());
      }
    }
    if (isTick) {
      checkpointer.onTick(replicas, closedShards);
      context.delay().onTick();
    }
    log.flush();
    context.delay().onLogFlushed();
    return deadlineNs;
  }

  /**
   * Answers for a shard with no open replica. A tombstone points the prober to a later membership.
   */
  private void answerProbe(int shard, int node, Probe probe) {
    StoredShard stored = closedShards.getOrDefault(shard, new StoredShard());
    LogSummary openingSummary = summariesOfOpeningShards.get(shard);
    boolean isOpening = openingSummary != null;
    if (!isOpening && stored.hasReplica()) {
      return;
    }
    LogSummary closedSummary = Objects.requireNonNullElse(stored.getTombstone(), LogSummary.EMPTY);
    ProbeReply reply =
        new ProbeReply(
            probe.nonce(),
            Objects.requireNonNullElse(openingSummary, closedSummary),
            /* hasReachedMinLogPosition= */ false,
            isOpening && stored.isLogLost(/* hasJoined= */ true),
            /* isPastColdStart= */ false,
            /* leaderCommit= */ null,
            stored.getCommitPosition(),
            /* stopRecord= */ null,
            /* progress= */ new byte[0]);
    new Envelope(0, 0, Health.INELIGIBLE, reply).send(context, shard, node);
  }
}
