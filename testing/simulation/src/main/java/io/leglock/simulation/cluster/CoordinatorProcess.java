package io.leglock.simulation.cluster;

import io.leglock.configlog.ConfigNode;
import io.leglock.configlog.NodeShards;
import io.leglock.coordinator.CoordinatorLane;
import io.leglock.coordinator.ShardSettings;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.LoggedConfig;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.message.replica.ArchivePage;
import io.leglock.runtime.config.replication.ConfigActor;
import io.leglock.simulation.runtime.DiskFiles;
import io.leglock.simulation.runtime.EventLoop;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.storage.archive.ArchiveSettings;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.OutcomeArchive;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.log.MemoryLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A coordinator node: a production {@link CoordinatorLane} for each lane, on simulated disks. */
public final class CoordinatorProcess extends NodeProcess
    implements NodeShards, ConfigHost.Consumers {
  /** So few rows that every run wraps the rings and uses overflow rows. */
  private static final int RING_SIZE = 8;

  private final List<CoordinatorLane> lanes = new ArrayList<>();
  private final Map<Integer, ShardArchive> archives = new TreeMap<>();
  private @Nullable ConfigNode configNode;

  CoordinatorProcess(Cluster cluster, int node) {
    super(cluster, NameFormat.COORDINATOR, node);
  }

  /** Returns what {@code cluster status} would show for this node's replica of {@code shard}. */
  public Optional<ShardStatus> findStatus(int shard) {
    return lanes.stream()
        .flatMap(lane -> lane.getShardStatuses().stream())
        .filter(status -> status.shard() == shard)
        .findFirst();
  }

  /** Counts the stored and the dropped groups. Returns 0 unless the archive is open. */
  public long getArchiveSize(int shard) {
    ShardArchive archive = archives.get(shard);
    return archive == null
        ? 0
        : archive.getSize()
            + archive.listDroppedEpochDays().stream()
                .mapToInt(cluster.getHistory().getArchive(shard)::getPartitionSize)
                .sum();
  }

  public boolean hasGap(int shard) {
    return archives.containsKey(shard) && archives.get(shard).hasGap();
  }

  /** Returns whether {@code page} would fill a part of a gap. */
  public boolean isInGap(ArchivePage page) {
    ShardArchive archive = archives.get(page.shard());
    OutcomeArchive partition = archive == null ? null : archive.findPartition(page.epochDay());
    return partition != null && partition.hasGap() && page.offset() < partition.getEndOffset();
  }

  public boolean hasDropped(int shard, int epochDay) {
    return archives.containsKey(shard) && archives.get(shard).isDropped(epochDay);
  }

  public Optional<Path> findGroupFile(int shard, int epochDay) {
    return DiskFiles.listFiles(
            getPath("archive"), ArchiveStore.formatPartitionName(shard, epochDay) + ".groups")
        .stream()
        .findFirst();
  }

  public List<Path> listGroupFiles(int shard) {
    return cluster.getHistory().getArchive(shard).listEpochDays().stream()
        .flatMap(epochDay -> findGroupFile(shard, epochDay).stream())
        .toList();
  }

  public List<Path> listIndexRuns(int shard) {
    return cluster.getHistory().getArchive(shard).listEpochDays().stream()
        .map(epochDay -> "archive/" + ArchiveStore.formatPartitionName(shard, epochDay))
        .flatMap(name -> Stream.of(getPath(name + ".index"), getPath(name + ".accounts")))
        .flatMap(directory -> DiskFiles.listFiles(directory, ".run").stream())
        .toList();
  }

  public List<Path> listLogSegments(int lane) {
    return DiskFiles.listFiles(getPath("log-" + lane), ".log");
  }

  ConfigNode getConfigNode() {
    return Objects.requireNonNull(configNode, "the node has no config actor");
  }

  public void beginShutdown() {
    submitToLanes(CoordinatorLane::beginShutdown);
  }

  /** Ends the replicas' part in Raft, as the server does just before it exits. */
  public void stopReplicas() {
    submitToLanes(lane -> lane.getReplicaHost().beginStop());
    ConfigNode stoppingNode = configNode;
    if (stoppingNode != null) {
      submitTask(lanes.size(), nowNs -> stoppingNode.getReplicaHost().beginStop());
    }
  }

  @Override
  void reloadTopology() {
    submitToLanes(lane -> lane.updateConfiguration(cluster.getTopology(), cluster.getPolicy()));
  }

  @Override
  List<EventLoop> openActors() {
    ArchiveStore store = openStore();
    ConfigHost config = startConfigHost(cluster.getShape().laneCount());
    List<EventLoop> loops = new ArrayList<>();
    for (int laneIndex = 0; laneIndex < cluster.getShape().laneCount(); laneIndex++) {
      loops.add(createLoop(laneIndex, store, config));
    }
    if (config != null) {
      loops.add(createConfigLoop(config));
    }
    return loops;
  }

  private EventLoop createConfigLoop(ConfigHost config) {
    Address address = Address.ofCoordinator(getIndex(), 0);
    MemoryLog log = openLog("config-log");
    ConfigActor actor =
        new ConfigActor(
            address,
            "",
            config.store,
            cluster.getNetwork().createLink(address),
            new Random(context.random().nextLong()),
            context.metrics());
    ConfigNode node =
        ConfigNode.addToActor(
            actor,
            this,
            log,
            context.metrics(),
            () -> Instant.EPOCH.plusNanos(context.scheduler().getNowNs()),
            getClock().getNowNs());
    configNode = node;
    for (CoordinatorLane lane : lanes) {
      lane.setPolicyExpiry(0);
      lane.setConfigReadListener(
          read -> config.submitToActor((unused, nowNs) -> node.onShardRead(read, nowNs)));
    }
    return config.createLoop(address, actor, log::startSync, this);
  }

  @Override
  public void applyConfig(Topology topology, AccessPolicy policy) {
    submitToLanes(lane -> lane.updateConfiguration(topology, policy));
  }

  @Override
  public void extendLease(long expiryNs) {
    submitToLanes(lane -> lane.setPolicyExpiry(expiryNs));
  }

  @Override
  public List<ShardStatus> listShardStatuses() {
    return lanes.stream().flatMap(lane -> lane.getShardStatuses().stream()).toList();
  }

  @Override
  public void proposeConfig(int shard, LoggedConfig config) {
    submitToLanes(lane -> lane.proposeConfig(shard, config));
  }

  @Override
  public void confirmPlacement() {
    submitToLanes(CoordinatorLane::confirmPlacement);
  }

  @Override
  public void bootstrapEmptyShards() {
    submitToLanes(CoordinatorLane::bootstrapEmptyShards);
  }

  @Override
  void onStopped() {
    configNode = null;
    lanes.clear();
    archives.clear();
  }

  private EventLoop createLoop(int laneIndex, ArchiveStore store, @Nullable ConfigHost config) {
    Address address = Address.ofCoordinator(getIndex(), laneIndex);
    ClusterShape shape = cluster.getShape();
    MemoryLog log = openLog("log-" + laneIndex);
    CoordinatorLane lane =
        new CoordinatorLane(
            address,
            config == null ? cluster.getTopology() : config.getTopology(),
            config == null ? cluster.getPolicy() : config.store.getPolicy(),
            new ShardSettings(shape.lockTtlMs(), RING_SIZE, shape.consensus()),
            cluster.getNetwork().createLink(address),
            log,
            shard -> archives.computeIfAbsent(shard, unused -> openArchive(shard, store)),
            new Random(context.random().nextLong()),
            context.metrics(),
            () ->
                cluster
                    .getLeaseInvariants()
                    .recordClockReading(
                        ClusterShape.CLOCK_ORIGIN.toEpochMilli()
                            + getClock().getNowNs() / Scheduler.MILLISECOND_NS),
            getClock().getNowNs());
    lanes.add(lane);
    return new EventLoop(
        this, address, config == null ? lane : config.divertMessages(lane), log::startSync);
  }

  private ArchiveStore openStore() {
    ClusterShape shape = cluster.getShape();
    ArchiveSettings settings =
        new ArchiveSettings(
            shape.indexBatchKeyCount(),
            (id, key) -> id.computeHash(key) & shape.idHashMask(),
            context.random(),
            name -> createExecutor());
    try {
      return new ArchiveStore(getPath("archive"), diskFaults, settings);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ShardArchive openArchive(int shard, ArchiveStore store) {
    ObjLongConsumer<byte[]> listener =
        (payload, recordIndex) -> {
          context
              .trace()
              .printLine(() -> this + " archives " + FinalGroup.decode(new Decoder(payload)));
          cluster.getHistory().onArchived(shard, recordIndex, payload);
        };
    return new ShardArchive(
            store, shard, partition -> AppendObserver.observeAppends(partition, listener))
        .setSyncListener(this::wakeLoops);
  }

  private void submitToLanes(Consumer<CoordinatorLane> action) {
    for (int laneIndex = 0; laneIndex < lanes.size(); laneIndex++) {
      CoordinatorLane lane = lanes.get(laneIndex);
      submitTask(laneIndex, nowNs -> action.accept(lane));
    }
  }
}
