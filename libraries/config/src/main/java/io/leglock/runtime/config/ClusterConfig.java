package io.leglock.runtime.config;

import static io.leglock.protocol.validation.FieldChecks.requireDistinct;
import static io.leglock.protocol.validation.FieldChecks.requirePresent;
import static io.leglock.protocol.validation.FieldChecks.requireRange;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.Manifest;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.commit.Reserve;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code cluster.yaml}, which is the same on every host and holds no secret.
 *
 * <p>A revision's hash covers its YAML, so a field that an earlier release lacked is omitted while
 * it has its default value.
 *
 * @param clusterVersion see {@link ClusterVersions}; absent in a config of a release before 0.5.0
 * @param clusterId stamps the data directories, so that no other cluster opens them
 * @param revision grows with each change, so that an old copy never replaces a newer one
 * @param spareTimeoutSeconds how long a node is silent before a spare replaces it; 60 if absent
 * @param faultControl whether processes accept injected faults from the holder of an admin token
 * @param tls whether every link uses TLS; if absent, it does unless all hosts are loopback
 * @param schedules one entry for each venue that is not always open
 * @param markets absent while the cluster has only numbered names
 */
public record ClusterConfig(
    int formatVersion,
    @Nullable Integer clusterVersion,
    String clusterId,
    long revision,
    int laneCount,
    int lockTtlMs,
    @Nullable Integer spareTimeoutSeconds,
    int symbolCount,
    int accountCount,
    boolean faultControl,
    @Nullable Boolean tls,
    List<ProcessConfig> coordinators,
    List<ProcessConfig> venues,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ProcessConfig> gateways,
    List<ShardConfig> shards,
    List<TokenConfig> tokens,
    List<LimitConfig> limits,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<CreditLimitConfig> creditLimits,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ScheduleConfig> schedules,
    @Nullable Manifest markets) {
  public static final int FORMAT_VERSION = 1;
  public static final long FIRST_REVISION = 1;
  public static final int MAX_PROCESS_COUNT = 4_096;
  public static final int MAX_SHARD_COUNT = 4_096;
  public static final int MAX_LANE_COUNT = 64;
  private static final int DEFAULT_SPARE_TIMEOUT_SECONDS = 60;
  private static final int MAX_ACCOUNT_COUNT = 1_000_000;
  private static final int MAX_BYTES = 4 << 20;

  public ClusterConfig {
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "formatVersion " + formatVersion + " is unsupported: expected " + FORMAT_VERSION);
    }
    ClusterVersions.SUPPORTED.requireSupported("clusterVersion", clusterVersion);
    requirePresent("clusterId", clusterId);
    requirePresent("coordinators", coordinators);
    requirePresent("venues", venues);
    requirePresent("shards", shards);
    requirePresent("tokens", tokens);
    gateways = Objects.requireNonNullElse(gateways, List.of());
    limits = Objects.requireNonNullElse(limits, List.of());
    creditLimits = Objects.requireNonNullElse(creditLimits, List.of());
    schedules = Objects.requireNonNullElse(schedules, List.of());
    requireRange("revision", revision, FIRST_REVISION, Long.MAX_VALUE);
    requireRange("laneCount", laneCount, 1, MAX_LANE_COUNT);
    requireRange("lockTtlMs", lockTtlMs, Reserve.MIN_TTL_MS, Reserve.MAX_TTL_MS);
    if (spareTimeoutSeconds != null) {
      requireRange("spareTimeoutSeconds", spareTimeoutSeconds, 5, 86_400);
    }
    requireRange("symbolCount", symbolCount, markets == null ? 1 : 0, 1_000_000);
    requireRange("accountCount", accountCount, markets == null ? 1 : 0, MAX_ACCOUNT_COUNT);
    validateNames("coordinators", coordinators, NameFormat.COORDINATOR, 1);
    validateNames("venues", venues, NameFormat.VENUE, 1);
    validateNames("gateways", gateways, NameFormat.GATEWAY, 0);
    validatePorts(concatenate(concatenate(coordinators, venues), gateways), laneCount);
    validateShards(shards, coordinators);
    validateSchedules(schedules, venues.size());
    venues.forEach(venue -> validateSessionCount(venue, shards.size()));
    if (markets == null) {
      validateAccounts(
          tokens,
          limits,
          creditLimits,
          Markets.of(new Catalog(venues.size(), symbolCount, accountCount), Map.of()));
    } else {
      validateManifest(markets, venues.size());
    }
    requireRange("size of creditLimits", creditLimits.size(), 0, CreditLimitConfig.MAX_LIMIT_COUNT);
    requireDistinct(
        "creditLimits.name", creditLimits.stream().map(CreditLimitConfig::name).toList());
    requireDistinct("token name", tokens.stream().map(TokenConfig::name).toList());
    requireDistinct("token sha256", tokens.stream().map(TokenConfig::sha256).toList());
  }

  /** Returns the coordinator nodes, then the venues, then the gateways. */
  public List<ProcessConfig> listProcesses() {
    return concatenate(concatenate(coordinators, venues), gateways);
  }

  /** Returns the nodes and gateways that are not drained. Each has a service token. */
  public List<ProcessConfig> listServingProcesses() {
    return concatenate(coordinators, gateways).stream()
        .filter(process -> !process.drained())
        .toList();
  }

  public ProcessConfig getProcess(String name) {
    for (ProcessConfig process : listProcesses()) {
      if (process.name().equalsIgnoreCase(name) || getDisplayName(process).equalsIgnoreCase(name)) {
        return process;
      }
    }
    throw new IllegalArgumentException(
        "process \"%s\" is unknown: expected C0 to %s, or V00 to %s%s"
            .formatted(
                name,
                NameFormat.COORDINATOR.format(coordinators.size() - 1),
                NameFormat.VENUE.format(venues.size() - 1),
                gateways.isEmpty()
                    ? ""
                    : ", or G0 to " + NameFormat.GATEWAY.format(gateways.size() - 1)));
  }

  /** Returns the name under which a venue trades, or the name of any other process. */
  public String getDisplayName(ProcessConfig process) {
    return markets == null || !process.isVenue()
        ? process.name()
        : markets.getVenue(process.getIndex()).name();
  }

  /** Returns the endpoints from which a client learns the topology. */
  public List<Endpoint> listSeeds() {
    return listEndpointsInService(coordinators);
  }

  private static List<Endpoint> listEndpointsInService(List<ProcessConfig> processes) {
    return processes.stream()
        .filter(process -> !process.drained())
        .map(ProcessConfig::getEndpoint)
        .toList();
  }

  /** Returns the longest TTL that any venue grants. */
  public int computeMaxLockTtlMs() {
    return venues.stream()
        .mapToInt(
            venue -> Objects.requireNonNullElse(venue.getVenueConfig().lockTtlMs(), lockTtlMs))
        .reduce(0, Math::max);
  }

  public boolean usesTls() {
    return tls != null ? tls : !isLoopback();
  }

  public boolean isLoopback() {
    return listProcesses().stream().map(ProcessConfig::host).allMatch(ProcessConfig::isLoopback);
  }

  /** Returns the base URL of the HTTP server of {@code process}, with no trailing slash. */
  public String getHttpUrl(ProcessConfig process) {
    String host = process.host().contains(":") ? "[" + process.host() + "]" : process.host();
    return (usesTls() ? "https://" : "http://") + host + ":" + process.httpPort();
  }

  public Catalog toCatalog() {
    return markets == null
        ? new Catalog(venues.size(), symbolCount, accountCount)
        : new Catalog(venues.size(), symbolCount, accountCount, markets);
  }

  /** A restart can raise {@code accountCount} within a revision, so the version has both. */
  public Topology toTopology() {
    return new Topology(
        revision * (MAX_ACCOUNT_COUNT + 1) + accountCount,
        toCatalog(),
        laneCount,
        coordinators.stream().map(ProcessConfig::getEndpoint).toList(),
        venues.stream().map(ProcessConfig::getEndpoint).toList(),
        shards.stream().map(ShardConfig::toPlacement).toList(),
        listEndpointsInService(gateways));
  }

  /** Returns {@code clusterVersion}, or 0 if it is absent. */
  public int getClusterVersionOrZero() {
    return Objects.requireNonNullElse(clusterVersion, 0);
  }

  public int getSpareTimeoutSecondsOrDefault() {
    return Objects.requireNonNullElse(spareTimeoutSeconds, DEFAULT_SPARE_TIMEOUT_SECONDS);
  }

  /** Returns the spares that are not drained. */
  public List<ProcessConfig> listSpares() {
    return coordinators.stream().filter(node -> node.spare() && !node.drained()).toList();
  }

  /** Throws if this config is too large to be committed. */
  public void validateSize() {
    int byteCount = YamlFiles.formatValue(this).getBytes(StandardCharsets.UTF_8).length;
    if (byteCount > MAX_BYTES) {
      throw new IllegalArgumentException(
          "the config has %d bytes as YAML: expected at most %d".formatted(byteCount, MAX_BYTES));
    }
  }

  /** Throws if a token or a limit names an account that {@code knownMarkets} lacks. */
  public void validateAccounts(Markets knownMarkets) {
    validateAccounts(tokens, limits, creditLimits, knownMarkets);
  }

  private static void validateAccounts(
      List<TokenConfig> tokens,
      List<LimitConfig> limits,
      List<CreditLimitConfig> creditLimits,
      Markets markets) {
    Stream.of(
            creditLimits.stream().flatMap(limit -> limit.accounts().stream()),
            tokens.stream().flatMap(token -> token.accounts().stream()),
            limits.stream().map(LimitConfig::accounts))
        .flatMap(ranges -> ranges)
        .forEach(range -> AccountRanges.parseRange(range, markets));
    LimitConfig.resolveLimits(limits, markets);
  }

  /** No token covers an account that {@code knownMarkets} lacks. */
  public AccessPolicy toAccessPolicy(Markets knownMarkets) {
    return new AccessPolicy(
        tokens.stream()
            .collect(
                Collectors.toUnmodifiableMap(
                    TokenConfig::sha256, token -> token.toGrant(knownMarkets))),
        LimitConfig.resolveLimits(limits, knownMarkets),
        knownMarkets,
        schedules.stream()
            .collect(
                Collectors.toUnmodifiableMap(
                    entry -> NameFormat.VENUE.parse(entry.venue()), ScheduleConfig::toSchedule)),
        creditLimits.stream().map(limit -> limit.toLimit(knownMarkets)).toList());
  }

  /** Returns the next revision, with other coordinator nodes and placement. */
  public ClusterConfig withPlacement(
      List<ProcessConfig> newCoordinators, List<ShardConfig> newShards) {
    return createSuccessor(
        next -> {
          next.coordinators = newCoordinators;
          next.shards = newShards;
        });
  }

  public ClusterConfig withMarkets(List<ProcessConfig> newVenues, Manifest newMarkets) {
    return createSuccessor(
        next -> {
          next.venues = newVenues;
          next.markets = newMarkets;
        });
  }

  public ClusterConfig withGateways(List<ProcessConfig> newGateways) {
    return createSuccessor(next -> next.gateways = newGateways);
  }

  public ClusterConfig withTokens(List<TokenConfig> newTokens) {
    return createSuccessor(next -> next.tokens = newTokens);
  }

  public ClusterConfig withLimits(List<LimitConfig> newLimits) {
    return createSuccessor(next -> next.limits = newLimits);
  }

  public ClusterConfig withCreditLimits(List<CreditLimitConfig> newLimits) {
    return createSuccessor(next -> next.creditLimits = newLimits);
  }

  public ClusterConfig withSchedules(List<ScheduleConfig> newSchedules) {
    return createSuccessor(next -> next.schedules = newSchedules);
  }

  public ClusterConfig withClusterVersion(@Nullable Integer newVersion) {
    return createSuccessor(next -> next.clusterVersion = newVersion);
  }

  public ClusterConfig withRevision(long newRevision) {
    return createCopy(copy -> copy.revision = newRevision);
  }

  /** Returns this revision with at least the given counts of numbered symbols and accounts. */
  public ClusterConfig withMinCounts(int minSymbolCount, int minAccountCount) {
    return createCopy(
        copy -> {
          copy.symbolCount = Math.max(symbolCount, minSymbolCount);
          copy.accountCount = Math.max(accountCount, minAccountCount);
        });
  }

  /**
   * Returns what a venue may know of this revision: no token hash and no limit. It has no cluster
   * version either, since venues upgrade on their own schedule.
   */
  public ClusterConfig withoutPolicy() {
    return createCopy(
        copy -> {
          copy.clusterVersion = null;
          copy.tokens = List.of();
          copy.limits = List.of();
          copy.creditLimits = List.of();
          copy.schedules = List.of();
        });
  }

  /**
   * Returns this config with the revision, cluster version, placement, tokens, limits and markets
   * of {@code source}. Only a command adds a gateway, since it needs a token.
   */
  public ClusterConfig withReplicatedState(ClusterConfig source) {
    return createCopy(
        copy -> {
          copy.clusterVersion = source.clusterVersion;
          copy.revision = source.revision;
          copy.venues = venues.stream().limit(source.venues.size()).toList();
          copy.gateways = gateways.size() == source.gateways.size() ? gateways : source.gateways;
          copy.shards = source.shards;
          copy.spareTimeoutSeconds = source.spareTimeoutSeconds;
          copy.tokens = source.tokens;
          copy.limits = source.limits;
          copy.creditLimits = source.creditLimits;
          copy.schedules = source.schedules;
          copy.markets = source.markets;
        });
  }

  /** Returns this config with the fields of {@link #computeEditChecksum} from {@code edited}. */
  public ClusterConfig withEditsOf(ClusterConfig edited) {
    return createCopy(
        copy -> {
          copy.accountCount = Math.max(accountCount, edited.accountCount);
          copy.coordinators = copyAddresses(coordinators, edited.coordinators);
          copy.venues = copyAddresses(venues, edited.venues);
          copy.gateways = copyAddresses(gateways, edited.gateways);
        });
  }

  /** Covers what a restart with an edited file changes for other processes, within one revision. */
  public int computeEditChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(Integer.toString(accountCount).getBytes(StandardCharsets.UTF_8));
    for (ProcessConfig process : listProcesses()) {
      String address = String.join(" ", "", process.host(), process.listPorts(1).toString());
      checksum.update(address.getBytes(StandardCharsets.UTF_8));
    }
    return (int) (checksum.getValue() >>> 1);
  }

  private static List<ProcessConfig> copyAddresses(
      List<ProcessConfig> targets, List<ProcessConfig> sources) {
    return IntStream.range(0, targets.size())
        .mapToObj(
            index ->
                index < sources.size()
                    ? targets.get(index).withAddressOf(sources.get(index))
                    : targets.get(index))
        .toList();
  }

  private ClusterConfig createSuccessor(Consumer<ClusterConfigBuilder> change) {
    return createCopy(change.andThen(next -> next.revision++));
  }

  private ClusterConfig createCopy(Consumer<ClusterConfigBuilder> change) {
    ClusterConfigBuilder builder = new ClusterConfigBuilder(this);
    change.accept(builder);
    return builder.buildConfig();
  }

  private static <T> List<T> concatenate(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static void validateNames(
      String field, List<ProcessConfig> processes, NameFormat format, int minCount) {
    requireRange("size of " + field, processes.size(), minCount, MAX_PROCESS_COUNT);
    for (int index = 0; index < processes.size(); index++) {
      String name = processes.get(index).name();
      if (!name.equals(format.format(index))) {
        throw new IllegalArgumentException(
            "%s[%d].name is \"%s\": expected %s, because names follow the list order"
                .formatted(field, index, name, format.format(index)));
      }
    }
  }

  private static void validateSchedules(List<ScheduleConfig> schedules, int venueCount) {
    requireDistinct("schedules.venue", schedules.stream().map(ScheduleConfig::venue).toList());
    for (ScheduleConfig entry : schedules) {
      if (NameFormat.VENUE.parse(entry.venue()) >= venueCount) {
        throw new IllegalArgumentException(
            "schedules.venue \"%s\" is unknown: expected V00 to %s"
                .formatted(entry.venue(), NameFormat.VENUE.format(venueCount - 1)));
      }
    }
  }

  private static void validateManifest(Manifest markets, int venueCount) {
    requirePresent("markets.venues", markets.venues());
    requireRange("size of markets.venues", markets.venues().size(), venueCount, venueCount);
    for (Manifest.Venue venue : markets.venues()) {
      requirePresent("markets.venues.name", venue.name());
      requirePresent("markets.venues.status", venue.status());
    }
    for (String hash : markets.listHashes()) {
      if (!hash.matches("[0-9a-f]{64}")) {
        throw new IllegalArgumentException(
            "markets has the hash \"" + hash + "\": expected 64 lowercase hexadecimal digits");
      }
    }
  }

  private static void validatePorts(List<ProcessConfig> processes, int laneCount) {
    Map<Endpoint, String> owners = new HashMap<>();
    for (ProcessConfig process : processes) {
      for (int port : process.listPorts(laneCount)) {
        requireRange(process.name() + " port", port, 1, ProcessConfig.MAX_PORT);
        String owner = owners.put(new Endpoint(process.host(), port), process.name());
        if (owner != null) {
          throw new IllegalArgumentException(
              "port %d on %s is assigned to both %s and %s"
                  .formatted(port, process.host(), owner, process.name()));
        }
      }
    }
  }

  private static void validateSessionCount(ProcessConfig venue, int shardCount) {
    try {
      venue.getVenueConfig().throttle().validateShardCount(shardCount);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("settings of " + venue.name() + ": " + e.getMessage(), e);
    }
  }

  private static void validateShards(List<ShardConfig> shards, List<ProcessConfig> coordinators) {
    requireRange("size of shards", shards.size(), 1, MAX_SHARD_COUNT);
    Set<String> names = coordinators.stream().map(ProcessConfig::name).collect(Collectors.toSet());
    for (int index = 0; index < shards.size(); index++) {
      ShardConfig shard = shards.get(index);
      for (String name : concatenate(shard.initialNodes(), shard.nodes())) {
        if (!names.contains(name)) {
          throw new IllegalArgumentException(
              "shards[%d] names the node \"%s\", which is not in coordinators"
                  .formatted(index, name));
        }
      }
      for (String name : shard.nodes()) {
        if (coordinators.get(NameFormat.COORDINATOR.parse(name)).spare()) {
          throw new IllegalArgumentException(
              "shards[%d].nodes has %s, which has spare: true: expected a spare to have no replica"
                  .formatted(index, name));
        }
      }
    }
  }
}
