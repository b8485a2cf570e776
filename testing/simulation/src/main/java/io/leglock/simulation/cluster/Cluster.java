package io.leglock.simulation.cluster;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.market.VenueSchedule;
import io.leglock.simulation.invariant.ArchiveHistory;
import io.leglock.simulation.invariant.ClientInvariants;
import io.leglock.simulation.invariant.History;
import io.leglock.simulation.invariant.LeaseInvariants;
import io.leglock.simulation.invariant.LedgerInvariants;
import io.leglock.simulation.invariant.MessageInvariants;
import io.leglock.simulation.runtime.DiskFiles;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.simulation.runtime.SimulatedNetwork;
import io.leglock.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The processes of one run, wired to the simulated network and to the invariants. */
public final class Cluster {
  private static final long MAX_RELOAD_DELAY_NS = 300 * Scheduler.MILLISECOND_NS;

  private final RunContext context;
  private final ClusterShape shape;
  private final History history;
  private final LeaseInvariants leaseInvariants;
  private final LedgerInvariants ledgerInvariants;
  private final ClientInvariants clientInvariants;
  private final MessageInvariants messageInvariants;
  private final SimulatedNetwork network;
  private final List<CoordinatorProcess> coordinators = new ArrayList<>();
  private final List<VenueProcess> venues = new ArrayList<>();
  private final List<ClientProcess> clients = new ArrayList<>();
  private final List<GatewayProcess> gateways = new ArrayList<>();
  private final ClientProcess revocableClient;
  private Map<Integer, VenueSchedule> schedules = Map.of();
  private @Nullable ConfigOperator configOperator;
  private Topology topology;
  private AccessPolicy policy = ClusterShape.createPolicy(ClusterShape.REVOCABLE_TOKEN);

  /** Creates the processes, which are all stopped. */
  public Cluster(RunContext context, ClusterShape shape, History history) {
    this.context = context;
    this.shape = shape;
    this.history = history;
    leaseInvariants =
        new LeaseInvariants(history, context.scheduler()::getNowNs, shape.lockTtlMs());
    ledgerInvariants = new LedgerInvariants(history, leaseInvariants);
    clientInvariants = new ClientInvariants(history, context.scheduler());
    network = new SimulatedNetwork(context);
    messageInvariants = new MessageInvariants(history, leaseInvariants);
    network.addObserver(messageInvariants);
    network.addObserver(clientInvariants);
    topology =
        shape.createTopology(
            1,
            Stream.generate(() -> shape.drawReplicaNodes(context.random()))
                .limit(shape.shardCount())
                .map(nodes -> new ShardPlacement(nodes, nodes))
                .toList(),
            drawGatewayEndpoints());
    for (int node = 0; node < shape.nodeCount(); node++) {
      coordinators.add(new CoordinatorProcess(this, node));
      for (int lane = 0; lane < shape.laneCount(); lane++) {
        network.registerActor(Address.ofCoordinator(node, lane), coordinators.get(node));
      }
    }
    for (int venue = 0; venue < shape.venueCount(); venue++) {
      venues.add(new VenueProcess(this, venue));
      network.registerActor(Address.ofVenue(venue), venues.get(venue));
    }
    for (int gateway = 0; gateway < ClusterShape.GATEWAY_COUNT; gateway++) {
      gateways.add(new GatewayProcess(this, gateway));
      network.registerGateway(gateways.get(gateway).getAddress(), gateways.get(gateway));
      network.registerGateway(gateways.get(gateway).getFeedAddress(), gateways.get(gateway));
    }
    clients.add(createClient(0, ClusterShape.ADMIN_TOKEN));
    clients.add(createClient(1, ClusterShape.TRADER_TOKEN));
    revocableClient = createClient(2, ClusterShape.REVOCABLE_TOKEN);
  }

  /** Has every process run its config actor, and take its config from it. None may have started. */
  public void enableConfigActors() {
    configOperator = new ConfigOperator(this);
  }

  /** Returns null if the processes get each config from this class, and have leases without end. */
  public @Nullable ConfigOperator getConfigOperator() {
    return configOperator;
  }

  public RunContext getContext() {
    return context;
  }

  public ClusterShape getShape() {
    return shape;
  }

  public History getHistory() {
    return history;
  }

  public LeaseInvariants getLeaseInvariants() {
    return leaseInvariants;
  }

  public LedgerInvariants getLedgerInvariants() {
    return ledgerInvariants;
  }

  public MessageInvariants getMessageInvariants() {
    return messageInvariants;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public List<CoordinatorProcess> getCoordinators() {
    return coordinators;
  }

  public List<VenueProcess> getVenues() {
    return venues;
  }

  public List<GatewayProcess> getGateways() {
    return gateways;
  }

  public List<NodeProcess> listNodes() {
    return Stream.<NodeProcess>concat(coordinators.stream(), venues.stream()).toList();
  }

  public List<SimulatedProcess> listProcesses() {
    return Stream.of(listNodes(), gateways, clients, List.of(revocableClient))
        .<SimulatedProcess>flatMap(List::stream)
        .toList();
  }

  /** Returns the nodes on which the operator has placed {@code shard}. */
  public List<CoordinatorProcess> listReplicas(int shard) {
    return topology.shards().get(shard).nodes().stream().map(coordinators::get).toList();
  }

  /** Returns the status of the replica that claims to lead {@code shard} in the highest term. */
  public Optional<ShardStatus> findLeaderStatus(int shard) {
    return coordinators.stream()
        .flatMap(node -> node.findStatus(shard).stream())
        .filter(status -> status.leaderNode() == status.node())
        .max(Comparator.comparingInt(ShardStatus::term));
  }

  /** Describes a shard that lacks a leader, its desired membership or a ready replica. */
  public Optional<String> findUnreadyShard() {
    return shape.listShards().stream()
        .flatMap(shard -> findUnreadyReplica(shard).stream())
        .findFirst();
  }

  /** Describes an outcome that a client's stream has yet to get. */
  public Optional<String> findLaggingStream() {
    return Stream.concat(clients.stream(), Stream.of(revocableClient))
        .flatMap(client -> client.findMissingOutcome().stream())
        .findFirst();
  }

  /** Describes a replica of {@code shard} whose group file has other bytes than were archived. */
  public Optional<String> findDamagedGroupFile(int shard) {
    return listReplicas(shard).stream()
        .filter(replica -> !hasIntactGroupFiles(replica, shard))
        .findFirst()
        .map(
            replica ->
                replica + " has a damaged group file and reports " + replica.findStatus(shard));
  }

  /** Returns whether no replica of {@code shard} claims to be ready, and one names a stop. */
  public boolean isShardStopped(int shard) {
    List<ShardStatus> statuses =
        listReplicas(shard).stream()
            .flatMap(replica -> replica.findStatus(shard).stream())
            .toList();
    return statuses.stream().allMatch(status -> status.waitReason() != null)
        && statuses.stream().anyMatch(status -> status.stop() != null);
  }

  /** Like {@link #findUnreadyShard}, for one {@code shard}. */
  public Optional<String> findUnreadyReplica(int shard) {
    List<Integer> desiredNodes = topology.shards().get(shard).nodes();
    for (CoordinatorProcess replica : listReplicas(shard)) {
      Optional<ShardStatus> status = replica.findStatus(shard);
      if (status.isEmpty() || status.get().waitReason() != null) {
        return Optional.of(
            replica + " of shard " + shard + " on " + desiredNodes + " reports " + status);
      }
    }
    Optional<ShardStatus> leader = findLeaderStatus(shard);
    if (leader.isEmpty()
        || !Set.copyOf(leader.get().votingNodes()).equals(Set.copyOf(desiredNodes))) {
      return Optional.of("shard " + shard + " on " + desiredNodes + " has the leader " + leader);
    }
    return Optional.empty();
  }

  /** Changes a placement as an operator does. Each node reloads it at a different time. */
  public void moveShard(int shard, List<Integer> nodes) {
    context.trace().recordEvent("place shard " + shard + " on " + nodes);
    List<ShardPlacement> placements = new ArrayList<>(topology.shards());
    placements.set(shard, new ShardPlacement(placements.get(shard).initialNodes(), nodes));
    topology = shape.createTopology(topology.version() + 1, placements, topology.gateways());
    gateways.forEach(this::scheduleReload);
    for (NodeProcess node : listNodes()) {
      context
          .scheduler()
          .scheduleAfter(context.random().nextLong(MAX_RELOAD_DELAY_NS), node::reloadTopology);
    }
  }

  /** Closes the other venues as an operator does. Each node learns of it at a different time. */
  public void setOpenVenues(List<VenueProcess> openVenues) {
    context.trace().recordEvent("open only " + openVenues);
    schedules =
        venues.stream()
            .filter(venue -> !openVenues.contains(venue))
            .collect(
                Collectors.toMap(VenueProcess::getIndex, venue -> VenueSchedule.ALWAYS_CLOSED));
    for (NodeProcess node : coordinators) {
      context
          .scheduler()
          .scheduleAfter(context.random().nextLong(MAX_RELOAD_DELAY_NS), node::reloadTopology);
    }
  }

  /** Adds and drains gateways at random. */
  public void drawGatewaysInService() {
    topology =
        shape.createTopology(topology.version() + 1, topology.shards(), drawGatewayEndpoints());
    gateways.forEach(this::scheduleReload);
  }

  /** Gives the name of the revocable client's token to another token, so no lane can notice it. */
  public void replaceRevocableToken() {
    policy = ClusterShape.createPolicy("replacement");
    gateways.forEach(GatewayProcess::reloadConfig);
    revocableClient.markRevoked();
  }

  private void scheduleReload(GatewayProcess gateway) {
    context
        .scheduler()
        .scheduleAfter(context.random().nextLong(MAX_RELOAD_DELAY_NS), gateway::reloadConfig);
  }

  private List<Endpoint> drawGatewayEndpoints() {
    return IntStream.range(1, ClusterShape.GATEWAY_COUNT)
        .filter(unused -> context.random().nextBoolean(0.75))
        .mapToObj(GatewayProcess::toEndpoint)
        .toList();
  }

  private ClientProcess createClient(int index, String token) {
    ClientProcess client = new ClientProcess(this, index, token);
    network.registerActor(Address.ofClient(index), client);
    return client;
  }

  private boolean hasIntactGroupFiles(CoordinatorProcess replica, int shard) {
    ArchiveHistory archive = history.getArchive(shard);
    return archive.listEpochDays().stream()
        .filter(epochDay -> !replica.hasDropped(shard, epochDay))
        .allMatch(
            epochDay ->
                replica
                    .findGroupFile(shard, epochDay)
                    .filter(file -> archive.matchesFile(shard, epochDay, DiskFiles.readFile(file)))
                    .isPresent());
  }

  Topology getTopology() {
    return topology;
  }

  void setTopology(Topology committed) {
    topology = committed;
  }

  AccessPolicy getPolicy() {
    return new AccessPolicy(
        policy.grantsByTokenHash(),
        policy.limits(),
        policy.markets(),
        schedules,
        ClusterShape.CREDIT_LIMITS);
  }

  ClientProcess getAdminClient() {
    return clients.get(0);
  }

  ClientProcess getRevocableClient() {
    return revocableClient;
  }

  List<ClientProcess> getClients() {
    return clients;
  }

  public ClientInvariants getClientInvariants() {
    return clientInvariants;
  }
}
