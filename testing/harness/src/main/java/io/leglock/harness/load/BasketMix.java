package io.leglock.harness.load;

import io.leglock.client.LeglockClient;
import io.leglock.harness.scenario.Baskets;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.MarketChange;
import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a share of the drawn groups by the scenario's baskets, under the cluster's current
 * markets. The other groups get named accounts and symbols if the cluster has no numbered ones. It
 * is thread-safe.
 */
final class BasketMix implements AutoCloseable {
  private static final long REFRESH_INTERVAL_MS = 50;

  private final @Nullable Baskets baskets;
  private final boolean replaysTrace;
  private final @Nullable LeglockClient client;
  private final ScheduledExecutorService refresher = Executors.newSingleThreadScheduledExecutor();
  private volatile Markets markets;
  private volatile @Nullable NamedGroupMapper mapper;
  private volatile List<Group> templates = List.of();
  private volatile String firstTrade = "";

  BasketMix(ClusterDirectory cluster, LoadPlan plan) {
    ClusterConfig config = cluster.readConfig();
    replaysTrace = plan.trace() != null;
    baskets = replaysTrace ? null : plan.scenario().baskets();
    markets = plan.scenario().createMarkets();
    client =
        plan.scenario().markets() == null && !NamedGroupMapper.isRequired(config.toCatalog())
            ? null
            : cluster.connectClient(config, cluster.readAdminToken());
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

  /** Returns markets that define every group that this object has returned. */
  Markets getMarkets() {
    return markets;
  }

  /** The random ID decides, so the baskets change no other draw of the seed. */
  Arrival replaceGroup(Arrival drawn) {
    if (baskets == null) {
      return mapNames(drawn);
    }
    SplittableRandom random = new SplittableRandom(drawn.group().id().computeHash());
    if (random.nextDouble() >= baskets.share()) {
      return mapNames(drawn);
    }
    Group template = templates.get(random.nextInt(baskets.groups().size()));
    Group group = template.withId(new GroupId(template.id().account(), drawn.group().id().text()));
    return new Arrival(drawn.offsetNs(), group, drawn.timeoutNs());
  }

  void recordResult(Group group, @Nullable Outcome outcome) {
    if (group.maxNetCost() != null
        && firstTrade.isEmpty()
        && outcome != null
        && outcome.isCommitted()) {
      firstTrade = describeTrade(group, group.maxNetCost(), outcome.fills());
    }
  }

  /** Returns the lines that describe the first committed group with a net limit, or none. */
  String getFirstTrade() {
    return firstTrade;
  }

  @Override
  public void close() {
    refresher.shutdownNow();
    if (client != null) {
      client.close();
    }
  }

  private Arrival mapNames(Arrival drawn) {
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
    if (baskets != null) {
      templates = baskets.resolveGroups(current);
    }
  }

  private String describeTrade(Group group, BigDecimal maxNetCost, List<Fill> fills) {
    StringBuilder text =
        new StringBuilder(
            "The first basket of %s:%n".formatted(markets.formatAccount(group.id().account())));
    for (Fill fill : fills) {
      Leg leg = group.legs().get(fill.legIndex());
      text.append(
          "  %-10s %6s %-8s on %-8s at %9s %14s%n"
              .formatted(
                  leg.side(),
                  fill.getQuantity().toPlainString(),
                  markets.formatSymbol(leg),
                  markets.formatVenue(leg.venue()),
                  fill.getPrice().toPlainString(),
                  group.computeNetCost(List.of(fill)).toPlainString()));
    }
    return text
        + "  Net cost %s %s, within its limit of %s%n"
            .formatted(
                group.computeNetCost(fills).toPlainString(),
                markets.getInstrument(group.legs().get(0)).contract().currency(),
                maxNetCost.toPlainString());
  }
}
