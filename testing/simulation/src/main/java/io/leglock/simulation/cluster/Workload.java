package io.leglock.simulation.cluster;

import static io.leglock.simulation.runtime.Scheduler.MILLISECOND_NS;
import static io.leglock.simulation.runtime.Scheduler.SECOND_NS;

import io.leglock.client.ClientActor;
import io.leglock.client.GroupResult;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.simulation.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The clients' requests: new groups, resubmissions, reused IDs and status reads on any node. */
public final class Workload {
  private static final long MID_TICKS = 10_000;
  private static final long LIMIT_DISTANCE_TICKS = 25;
  private static final int RECENT_GROUP_COUNT = 8;
  private static final int REPEATED_GROUP_COUNT = 30;

  private final Cluster cluster;
  private final SeededRandom random;
  private final List<Group> groups = new ArrayList<>();
  private final TradeDateOperator tradeDates;
  private int nextGroupNumber;
  private boolean usesLimitedAccount;

  public Workload(Cluster cluster) {
    this.cluster = cluster;
    random = cluster.getContext().random();
    tradeDates = new TradeDateOperator(cluster);
  }

  public TradeDateOperator getTradeDates() {
    return tradeDates;
  }

  public void sendRandomRequest() {
    if (groups.isEmpty() || random.nextBoolean(0.6)) {
      submitNewGroup();
      return;
    }
    int candidateCount =
        random.nextBoolean(0.8) ? Math.min(RECENT_GROUP_COUNT, groups.size()) : groups.size();
    Group known = groups.get(groups.size() - 1 - random.nextInt(candidateCount));
    if (random.nextBoolean()) {
      readStatusOnRandomNode(known.id());
    } else if (random.nextBoolean(0.2) && cluster.getClientInvariants().hasBegun(known.id())) {
      submitGroup(new Group(known.id(), drawLegs()));
    } else if (random.nextBoolean(0.2)) {
      submitUnderAnyDate(known);
    } else {
      submitGroup(known);
    }
  }

  /** Submits a new group, or repeats or reads a known one, with a token that may be revoked. */
  public void sendRevocableRequest() {
    ClientProcess client = cluster.getRevocableClient();
    if (groups.isEmpty() || random.nextBoolean()) {
      client.submitGroup(new Group(createId(), drawLegs()), SECOND_NS, result -> {});
    } else if (random.nextBoolean()) {
      client.submitGroup(random.pickElement(groups), SECOND_NS, result -> {});
    } else {
      client.readStatus(random.pickElement(groups).id(), ClientActor.ANY_NODE, result -> {});
    }
  }

  /** Sends 5 to 19 requests, and lets up to 20 ms pass after each. */
  public void sendRandomRequests() {
    for (int count = random.nextInt(5, 20); count > 0; count--) {
      sendRandomRequest();
      cluster.getContext().scheduler().runFor(random.nextLong(20 * MILLISECOND_NS));
    }
  }

  /** Reads or resubmits each of the newest groups, which a shard with old data has forgotten. */
  public void repeatRecentGroups() {
    for (Group group :
        groups.subList(Math.max(0, groups.size() - REPEATED_GROUP_COUNT), groups.size())) {
      if (random.nextBoolean()) {
        readStatusOnRandomNode(group.id());
      } else {
        submitGroup(group);
      }
    }
  }

  /** Makes {@link #submitNewGroup} use the account that has a credit limit. */
  public void useLimitedAccount() {
    usesLimitedAccount = true;
  }

  public void submitNewGroup() {
    GroupId id =
        usesLimitedAccount
            ? new GroupId(ClusterShape.LIMITED_ACCOUNT, "group-" + nextGroupNumber++)
                .withTradeDate(ClusterShape.LIMITED_DATE)
            : createId();
    Group group = new Group(id, drawLegs());
    groups.add(group);
    submitGroup(group);
  }

  public void submitToAllVenues(int shard, Consumer<GroupResult> resultConsumer) {
    submitToVenues(shard, cluster.getVenues(), resultConsumer);
  }

  /** Submits to {@code shard} a new group with a small leg on each venue, and two on the first. */
  public void submitToVenues(
      int shard, List<VenueProcess> venues, Consumer<GroupResult> resultConsumer) {
    GroupId id = createId();
    while (id.computeShard(cluster.getShape().shardCount()) != shard) {
      id = createId();
    }
    Group group = new Group(id, createSmallLegs(venues));
    groups.add(group);
    pickClient().submitGroup(group, SECOND_NS, resultConsumer);
  }

  /** Reads the newest group, and submits its ID with legs on {@code venue}. */
  public void reuseLastId(VenueProcess venue) {
    Group last = groups.get(groups.size() - 1);
    readStatusOnRandomNode(last.id());
    submitGroup(new Group(last.id(), createSmallLegs(List.of(venue))));
  }

  private static List<Leg> createSmallLegs(List<VenueProcess> venues) {
    return Stream.concat(Stream.of(venues.get(0)), venues.stream())
        .map(venue -> new Leg(venue.getIndex(), 0, Side.BUY, 1, MID_TICKS + LIMIT_DISTANCE_TICKS))
        .toList();
  }

  /** Asks the leader of {@code shard}, if it has one, to halt account 0. */
  public void haltFirstAccount(int shard) {
    int lane = shard % cluster.getShape().laneCount();
    cluster
        .findLeaderStatus(shard)
        .ifPresent(
            leader ->
                cluster
                    .getAdminClient()
                    .sendHalt(Address.ofCoordinator(leader.node(), lane), shard, 0));
  }

  public List<GroupId> listBegunIds() {
    return groups.stream().map(Group::id).filter(cluster.getClientInvariants()::hasBegun).toList();
  }

  public void readStatus(GroupId id, Consumer<GroupResult> resultConsumer) {
    pickClient().readStatus(id, ClientActor.ANY_NODE, resultConsumer);
  }

  private void submitGroup(Group group) {
    pickClient()
        .submitGroup(
            group,
            random.nextLogUniform(10 * MILLISECOND_NS, SECOND_NS),
            result -> {
              // A read just after the outcome is the likeliest to find a replica that lacks it.
              if (result.outcome() != null && random.nextBoolean()) {
                readStatusOnRandomNode(group.id());
              }
            });
  }

  private void submitUnderAnyDate(Group known) {
    Group group = known.withTradeDate(tradeDates.drawAnyDate());
    if (!groups.contains(group)) {
      groups.add(group);
    }
    submitGroup(group);
  }

  private void readStatusOnRandomNode(GroupId id) {
    pickClient().readStatus(id, random.nextInt(cluster.getShape().nodeCount()), result -> {});
  }

  private ClientProcess pickClient() {
    return random.pickElement(cluster.getClients());
  }

  private GroupId createId() {
    return new GroupId(random.nextInt(ClusterShape.LIMITED_ACCOUNT), "group-" + nextGroupNumber++)
        .withTradeDate(tradeDates.drawOpenDate());
  }

  private List<Leg> drawLegs() {
    return Stream.generate(this::drawLeg)
        .limit(random.pickElement(List.of(2, 2, 3, 4, 6)))
        .toList();
  }

  /** A few legs are too large for the books or priced away from them, so that venues vote no. */
  private Leg drawLeg() {
    Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
    boolean isAboveMid = (side == Side.BUY) == random.nextBoolean(0.99);
    return new Leg(
        random.nextInt(cluster.getShape().venueCount()),
        random.nextInt(ClusterShape.SYMBOL_COUNT),
        side,
        random.nextBoolean(0.05) ? random.nextInt(500, 2_500) : random.nextInt(1, 100),
        MID_TICKS + (isAboveMid ? LIMIT_DISTANCE_TICKS : -LIMIT_DISTANCE_TICKS));
  }
}
