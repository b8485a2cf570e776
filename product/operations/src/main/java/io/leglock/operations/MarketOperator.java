package io.leglock.operations;

import io.leglock.client.LeglockClient;
import io.leglock.configlog.ConfigRoutes;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.FileLocks;
import io.leglock.runtime.config.MarketChange;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.server.ClusterClients;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Changes the markets of a running cluster in two revisions. The first defines the new integers at
 * every process, and the second lets groups use them. An interrupted change can be repeated.
 */
public final class MarketOperator implements AutoCloseable {
  private final ClusterDirectory directory;
  private final Duration timeout;
  private final Consumer<String> progress;
  private final ConfigClient configClient;
  private final LeglockClient client;

  /** {@code timeout} bounds each wait for the cluster. */
  public MarketOperator(ClusterDirectory directory, Duration timeout, Consumer<String> progress) {
    this.directory = directory;
    this.timeout = timeout;
    this.progress = progress;
    configClient = new ConfigClient(directory, timeout, progress);
    ClusterConfig config = directory.readConfigOrFallback();
    client =
        ClusterClients.connectToShards(
            directory, config, new AdminClient(directory, config).readToken());
  }

  public Markets fetchMarkets() {
    AtomicReference<Markets> markets = new AtomicReference<>();
    Polling.waitUntilClear(
        timeout,
        () -> {
          Catalog catalog = configClient.fetchConfig().toCatalog();
          try {
            Markets fetched = client.getMarkets().join();
            markets.set(fetched);
            return fetched.getCatalog().equals(catalog) ? null : "the markets are changing";
          } catch (CompletionException e) {
            return "cannot read the markets: "
                + Objects.requireNonNullElse(e.getCause(), e).getMessage();
          }
        },
        progress);
    return Objects.requireNonNull(markets.get());
  }

  /**
   * Returns once no process admits a group under the previous markets.
   *
   * @param host where new venues run
   * @param venueStarter gets the venues that the change activates, before any group can use them
   */
  public void applyChange(
      MarketChange change, Host host, Consumer<List<ProcessConfig>> venueStarter) {
    Markets staged = change.createStagedMarkets();
    // Two commands would otherwise write different credentials under one venue name.
    ClusterConfig config =
        FileLocks.callLocked(
            directory.root().resolve(".provision.lock"),
            () ->
                staged.getCatalog().equals(change.current().getCatalog())
                    ? configClient.fetchConfig()
                    : commitMarkets(change.current(), staged, host));
    venueStarter.accept(
        config.venues().stream()
            .filter(
                venue ->
                    staged.getVenueStatus(venue.getIndex()) == TradingStatus.RETIRED
                        && (change.next().getVenueStatus(venue.getIndex()) != TradingStatus.RETIRED
                            || venue.getIndex() >= change.current().getCatalog().venueCount()))
            .toList());
    commitMarkets(staged, change.next(), host);
  }

  private ClusterConfig commitMarkets(Markets current, Markets next, Host host) {

    return configClient.changeConfig(
        config -> {
          if (!config.toCatalog().equals(current.getCatalog())) {
            throw new ClusterException("another command has changed the markets: repeat this one");
          }
          for (MarketTable table : next.getTablesByHash().values()) {
            if (!current.getTablesByHash().containsKey(table.getHash())) {
              uploadTable(config, table);
              directory.getMarketDirectory().writeTable(table);
            }
          }
          return Provisioner.provisionVenues(directory, config, next.getCatalog().manifest(), host);
        });
  }

  /** Returns once {@code table} is as durable as the outcomes that will refer to it. */
  private void uploadTable(ClusterConfig config, MarketTable table) {
    AdminClient admin = new AdminClient(directory, config);
    String body = Base64.getEncoder().encodeToString(table.getBytes());
    Map<String, String> errorsByNode = new TreeMap<>();
    config.coordinators().forEach(node -> errorsByNode.put(node.name(), "it is unreachable"));
    Polling.waitUntilClear(
        timeout,
        () -> {
          // A command to a paused node would wait much longer than this query.
          List<ProcessConfig> reachable =
              admin
                  .fetchRevisions(errorsByNode.keySet().stream().map(config::getProcess).toList())
                  .keySet()
                  .stream()
                  .map(config::getProcess)
                  .toList();
          errorsByNode.putAll(
              AdminClient.callConcurrently(reachable, name -> sendTable(admin, name, body)));
          errorsByNode.values().removeIf(String::isEmpty);
          boolean hasMajorities =
              config.shards().stream()
                  .allMatch(
                      shard ->
                          2 * shard.nodes().stream().filter(errorsByNode::containsKey).count()
                              < shard.nodes().size());
          return hasMajorities ? null : "too few nodes have stored a market table: " + errorsByNode;
        },
        progress);
  }

  /** Returns the error, or an empty string. */
  private static String sendTable(AdminClient admin, String name, String body) {
    try {
      admin.sendCommand(name, ConfigRoutes.MARKET_TABLE_PATH, body);
      return "";
    } catch (IOException e) {
      return String.valueOf(e.getMessage());
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
