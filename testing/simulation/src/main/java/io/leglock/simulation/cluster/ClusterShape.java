package io.leglock.simulation.cluster;

import io.leglock.consensus.ConsensusSettings;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Role;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.credit.CreditLimit;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.group.Catalog;
import io.leglock.simulation.runtime.SeededRandom;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The size and settings of a run's cluster. Limits are tiny, so that a short run reaches them.
 *
 * @param idHashMask the bits of an ID's hash that the index uses, so that hashes can collide
 */
public record ClusterShape(
    int nodeCount,
    int replicaCount,
    int laneCount,
    int shardCount,
    int venueCount,
    int lockTtlMs,
    ConsensusSettings consensus,
    int indexBatchKeyCount,
    long idHashMask) {
  static final int SYMBOL_COUNT = 2;
  static final int ACCOUNT_COUNT = 5;

  /** The only account with a credit limit. The others precede it. */
  public static final int LIMITED_ACCOUNT = 4;

  public static final long CREDIT_LIMIT_USD = 300_000;

  /** The wall-clock time at which a process's monotonic clock, of up to 12 days, is 0. */
  static final Instant CLOCK_ORIGIN = Instant.parse("2026-01-01T00:00:00Z");

  /** Most clocks are close enough to this date. */
  public static final LocalDate LIMITED_DATE = LocalDate.of(2026, 1, 5);

  static final List<CreditLimit> CREDIT_LIMITS =
      List.of(
          new CreditLimit(
              "limit",
              AccountSet.ofAccount(LIMITED_ACCOUNT),
              false,
              "USD",
              CREDIT_LIMIT_USD * 10_000,
              0,
              0));

  /** Gateway 0 stands for those that the nodes embed, and is the seed. */
  static final int GATEWAY_COUNT = 3;

  static final String ADMIN_TOKEN = "admin";
  static final String TRADER_TOKEN = "trader";
  static final String GATEWAY_TOKEN = "gateway";
  static final String REVOCABLE_TOKEN = "revocable";

  /** The holder of {@code revocableToken} keeps its name when the token is replaced. */
  static AccessPolicy createPolicy(String revocableToken) {
    List<AccountRange> allAccounts = List.of(AccountRange.ALL);
    return new AccessPolicy(
        Map.of(
            AccessPolicy.hashToken(ADMIN_TOKEN), new Grant("admin", allAccounts, true),
            AccessPolicy.hashToken(TRADER_TOKEN), new Grant("trader", allAccounts, false),
            AccessPolicy.hashToken(revocableToken), new Grant("revocable", allAccounts, false),
            AccessPolicy.hashToken(GATEWAY_TOKEN),
                new Grant("service-G0", List.of(), Role.GATEWAY)),
        List.of());
  }

  public static ClusterShape drawShape(SeededRandom random) {
    int replicaCount = random.pickElement(List.of(3, 3, 5));
    int shardCount = random.pickElement(List.of(1, 1, 1, 2, 3));
    return new ClusterShape(
        replicaCount + random.pickElement(List.of(0, 0, 0, 1, 2)),
        replicaCount,
        random.nextInt(1, Math.min(shardCount, 2) + 1),
        shardCount,
        random.pickElement(List.of(1, 2, 2, 2, 3, 3, 4, 4, 5, 5)),
        random.pickElement(List.of(25, 50, 50, 200)),
        new ConsensusSettings(
            random.nextLogUniform(500, 50_000),
            (int) random.nextLogUniform(1, 300),
            random.nextLogUniform(200, 50_000)),
        (int) random.nextLogUniform(8, 40),
        random.pickElement(List.of(-1L, 0xFFL)));
  }

  public List<Integer> listShards() {
    return IntStream.range(0, shardCount).boxed().toList();
  }

  public List<Integer> listShardsOfLane(int lane) {
    return listShards().stream().filter(shard -> shard % laneCount == lane).toList();
  }

  /** Returns a membership for one shard. */
  public List<Integer> drawReplicaNodes(SeededRandom random) {
    return random.pickElements(IntStream.range(0, nodeCount).boxed().toList(), replicaCount);
  }

  Topology createTopology(long version, List<ShardPlacement> placements, List<Endpoint> gateways) {
    Endpoint seedEndpoint = GatewayProcess.toEndpoint(0);
    return new Topology(
        version,
        new Catalog(venueCount, SYMBOL_COUNT, ACCOUNT_COUNT),
        laneCount,
        Collections.nCopies(nodeCount, seedEndpoint),
        Collections.nCopies(venueCount, seedEndpoint),
        List.copyOf(placements),
        gateways);
  }
}
