package io.leglock.configlog;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.leglock.client.RequestFailedException;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.FixedSettings;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.http.ProblemException;
import io.leglock.runtime.monitor.NodeInfo;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** The POST routes with which the holder of an admin token reads and changes the config. */
public final class ConfigRoutes {
  /** Commits the {@code cluster.yaml} in the body. Only the config log's leader accepts it. */
  public static final String CHANGE_PATH = "/v1/config";

  /** Returns the {@link ConfigRecord} of a node that has a lease, as a JSON string. */
  public static final String PULL_PATH = "/v1/config/pull";

  /** Returns every {@link ConfigChange}. Only the config log's leader answers. */
  public static final String HISTORY_PATH = "/v1/config/history";

  /** Stores the market table whose Base64 form is the body, for a revision that will name it. */
  public static final String MARKET_TABLE_PATH = "/v1/config/market-tables";

  /** Returns the Base64 form of the market table whose hash is the body, or an empty string. */
  public static final String MARKET_TABLE_PULL_PATH = "/v1/config/market-tables/pull";

  /** Returns the node's {@link ConfigReport}. It needs no lease. */
  public static final String REPORT_PATH = "/v1/config/report";

  /** Adopts the {@link ConfigRecord} in the body, or returns false. It needs no lease. */
  public static final String REINSTATE_PATH = "/v1/config/reinstate";

  /** Calls {@link NodeShards#bootstrapEmptyShards}. It needs no lease. */
  public static final String BOOTSTRAP_PATH = "/v1/config/bootstrap-shards";

  /** The problem code of a {@link NotConfigLeaderException}. */
  public static final String NOT_LEADER_CODE = "NOT_CONFIG_LEADER";

  private static final long COMMIT_TIMEOUT_SECONDS = 10;

  private final ConfigStore store;
  private final ConfigLog log;
  private final NodeShards shards;
  private final Executor logExecutor;

  ConfigRoutes(ConfigStore store, ConfigLog log, NodeShards shards, Executor logExecutor) {
    this.store = store;
    this.log = log;
    this.shards = shards;
    this.logExecutor = logExecutor;
  }

  Map<String, NodeInfo.AdminHandler> listHandlers() {
    return Map.of(
        CHANGE_PATH,
        this::changeConfig,
        MARKET_TABLE_PATH,
        (token, body) -> storeMarketTable(body),
        MARKET_TABLE_PULL_PATH,
        (token, body) -> pullMarketTable(new String(body, StandardCharsets.UTF_8)),
        BOOTSTRAP_PATH,
        (token, body) -> bootstrapShards(),
        REPORT_PATH,
        (token, body) -> reportConfig(),
        REINSTATE_PATH,
        (token, body) -> reinstateConfig(body),
        PULL_PATH,
        (token, body) -> pullConfig(),
        HISTORY_PATH,
        (token, body) -> callLog(() -> log.listChanges(token)));
  }

  private byte[] changeConfig(String token, byte[] body) {
    ClusterConfig next = YamlFiles.parseBytes("the new config", body, ClusterConfig.class);
    ChangeValidator validator =
        awaitLog(() -> CompletableFuture.completedFuture(log.createValidator(token)));
    Optional<ConfigChange> earlierChange = validator.findEarlierChange(next);
    if (earlierChange.isPresent()) {
      return encodeJson(earlierChange.get());
    }
    byte[] entry = validator.createEntry(token, next);
    return callLog(() -> log.appendChange(validator, entry));
  }

  private byte[] storeMarketTable(byte[] body) {
    try {
      MarketTable table = MarketTable.decodeBytes(Base64.getDecoder().decode(body));
      store.getMarketStore().addTable(table);
      return encodeJson(table.getHash());
    } catch (MalformedDataException e) {
      throw new IllegalArgumentException("the body is not a market table: " + e.getMessage(), e);
    }
  }

  private byte[] pullMarketTable(String hash) {
    MarketTable table = store.getMarketStore().findStoredTable(hash);
    return encodeJson(table == null ? "" : Base64.getEncoder().encodeToString(table.getBytes()));
  }

  private byte[] bootstrapShards() {
    shards.bootstrapEmptyShards();
    return encodeJson(true);
  }

  private byte[] reportConfig() {
    return encodeJson(store.createReport());
  }

  private byte[] reinstateConfig(byte[] body) {
    ConfigRecord next =
        ConfigRecord.parseText("the body", new String(body, StandardCharsets.UTF_8));
    FixedSettings.validateImmutableSettings(store.getConfig(), next.config());
    return callLog(
        () -> {
          store.adoptIfNewer(next);
          return CompletableFuture.completedFuture(
              store.getRecord().containsVersion(next.toVersion()));
        });
  }

  private byte[] pullConfig() {
    if (!store.hasLease()) {
      throw new RequestFailedException(
          ErrorCode.NO_QUORUM, store.findWaitReason().orElse(PolicySource.NO_LEASE_REASON));
    }
    return encodeJson(store.getRecord().formatText());
  }

  private <T> byte[] callLog(Supplier<CompletableFuture<T>> call) {
    return encodeJson(awaitLog(call));
  }

  private <T> T awaitLog(Supplier<CompletableFuture<T>> call) {
    try {
      return CompletableFuture.completedFuture(call)
          .thenComposeAsync(Supplier::get, logExecutor)
          .orTimeout(COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw new RequestFailedException(
            ErrorCode.UNKNOWN,
            "the config log did not answer within " + COMMIT_TIMEOUT_SECONDS + " s");
      }
      if (e.getCause() instanceof NotConfigLeaderException cause) {
        throw new ProblemException(503, NOT_LEADER_CODE, cause.getMessage());
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static byte[] encodeJson(Object value) {
    return new ObjectMapper().valueToTree(value).toString().getBytes(StandardCharsets.UTF_8);
  }
}
