package io.leglock.runtime.control;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.leglock.client.RequestFailedException;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.http.NodeInfo;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Map;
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

  /** Returns the {@code cluster.yaml} of a node that has a lease, as a JSON string. */
  public static final String PULL_PATH = "/v1/config/pull";

  /** Returns every {@link ConfigChange}. Only the config log's leader answers. */
  public static final String HISTORY_PATH = "/v1/config/history";

  /** Stores the market table whose Base64 form is the body, for a revision that will name it. */
  public static final String MARKET_TABLE_PATH = "/v1/config/market-tables";

  private static final long COMMIT_TIMEOUT_SECONDS = 10;

  private final ConfigStore store;
  private final ConfigLog log;
  private final Executor logExecutor;

  ConfigRoutes(ConfigStore store, ConfigLog log, Executor logExecutor) {
    this.store = store;
    this.log = log;
    this.logExecutor = logExecutor;
  }

  Map<String, NodeInfo.AdminHandler> listHandlers() {
    return Map.of(
        CHANGE_PATH,
        this::changeConfig,
        MARKET_TABLE_PATH,
        (token, body) -> storeMarketTable(body),
        PULL_PATH,
        (token, body) -> pullConfig(),
        HISTORY_PATH,
        (token, body) -> callLog(() -> CompletableFuture.completedFuture(log.listChanges(token))));
  }

  private byte[] changeConfig(String token, byte[] body) {
    ClusterConfig next = YamlFiles.parseBytes("the new config", body, ClusterConfig.class);
    return callLog(() -> log.proposeChange(token, next));
  }

  private byte[] storeMarketTable(byte[] body) {
    requireLease();
    try {
      MarketTable table = MarketTable.decodeBytes(Base64.getDecoder().decode(body));
      store.getMarketStore().addTable(table);
      return encodeJson(table.getHash());
    } catch (MalformedDataException e) {
      throw new IllegalArgumentException("the body is not a market table: " + e.getMessage(), e);
    }
  }

  private void requireLease() {
    if (!store.hasLease()) {
      throw new RequestFailedException(ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON);
    }
  }

  private byte[] pullConfig() {
    requireLease();
    return encodeJson(YamlFiles.formatValue(store.getConfig()));
  }

  private <T> byte[] callLog(Supplier<CompletableFuture<T>> call) {
    try {
      return encodeJson(
          CompletableFuture.completedFuture(call)
              .thenComposeAsync(Supplier::get, logExecutor)
              .orTimeout(COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .join());
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw new RequestFailedException(
            ErrorCode.UNKNOWN,
            "the config log did not answer within " + COMMIT_TIMEOUT_SECONDS + " s");
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static byte[] encodeJson(Object value) {
    return new ObjectMapper().valueToTree(value).toString().getBytes(StandardCharsets.UTF_8);
  }
}
