package io.leglock.harness.load;

import io.leglock.client.LeglockClient;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.MarketChange;
import io.leglock.server.ClusterClients;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's current markets, which give drawn groups named accounts and symbols if there are no
 * numbered ones. It is thread-safe.
 */
final class LoadMarkets implements AutoCloseable {
  private static final long REFRESH_INTERVAL_MS = 50;

  private final Consumer<Markets> listener;
  private final boolean replaysTrace;
  private final @Nullable LeglockClient client;
  private final ScheduledExecutorService refresher = Executors.newSingleThreadScheduledExecutor();
  private volatile Markets markets;
  private volatile @Nullable NamedGroupMapper mapper;

  LoadMarkets(ClusterDirectory cluster, LoadPlan plan, Consumer<Markets> listener) {
    this.listener = listener;
    ClusterConfig config = cluster.readConfig();
    replaysTrace = plan.trace() != null;
    markets = plan.scenario().createMarkets();
    client =
        plan.scenario().markets() == null && !NamedGroupMapper.isRequired(config.toCatalog())
            ? null
            : ClusterClients.connectClient(cluster, config, cluster.readAdminToken());
    Markets current = client == null ? markets : client.getMarkets().join();
    if (plan.trace() != null) {
      // The trace was resolved under the scenario's markets.
      new MarketChange(markets, current).requireStableIntegers();
    }
    applyMarkets(current);
    if (client != null) {
      LeglockClient source = client;
      var unused =
          refresher.scheduleWithFixedDelay(
              () -> applyMarkets(source.getMarkets().exceptionally(failure -> markets).join()),
              0,
              REFRESH_INTERVAL_MS,
              TimeUnit.MILLISECONDS);
    }
  }

  /**
   * Returns markets that define every group that this object has mapped or its listener has
   * resolved.
   */
  Markets getMarkets() {
    return markets;
  }

  @Override
  public void close() {
    refresher.shutdownNow();
    if (client != null) {
      client.close();
    }
  }

  Arrival mapNames(Arrival drawn) {
    NamedGroupMapper current = mapper;
    boolean isFromTrace = replaysTrace && drawn.offsetNs() >= 0;
    return current == null || isFromTrace
        ? drawn
        : new Arrival(drawn.offsetNs(), current.mapGroup(drawn.group()), drawn.timeoutNs());
  }

  private void applyMarkets(Markets current) {
    boolean hasChanged = !current.getCatalog().equals(markets.getCatalog());
    markets = current;
    if (hasChanged && NamedGroupMapper.isRequired(current.getCatalog())) {
      mapper = new NamedGroupMapper(current);
    }
    listener.accept(current);
  }
}
