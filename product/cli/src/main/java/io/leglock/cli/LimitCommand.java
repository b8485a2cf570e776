package io.leglock.cli;

import io.leglock.cli.trade.ClientOptions;
import io.leglock.client.LeglockClient;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.market.InstrumentField;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.LimitRefusal;
import io.leglock.runtime.config.AccountRanges;
import io.leglock.runtime.config.LimitConfig;
import io.leglock.runtime.config.YamlFiles;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages pre-trade limits. */
@Command(
    name = "limit",
    description = "Sets, lists and removes pre-trade limits, and lists their refusals.")
final class LimitCommand {
  private static final String RANGE_DESCRIPTION =
      "An account, a range such as A0100-A0199, or all.";

  @Command(
      name = "set",
      description =
          "Sets limits for each account of a range. A limit that is not given keeps its value.")
  void setLimits(
      @Mixin OperatorOptions options,
      @Parameters(paramLabel = "RANGE", description = RANGE_DESCRIPTION) String accounts,
      @Option(names = "--max-quantity", paramLabel = "QUANTITY", description = "Per leg.")
          @Nullable BigDecimal quantity,
      @Option(
              names = "--max-notional",
              paramLabel = "AMOUNT",
              description = "Per group: the sum of quantity x multiplier x |price|.")
          @Nullable BigDecimal notional,
      @Option(
              names = "--currency",
              paramLabel = "CODE",
              description = "Of --max-notional (default: USD).")
          @Nullable String currency,
      @Option(
              names = "--price-collar",
              paramLabel = "PERCENT",
              description = "How far a limit price may be from the reference price.")
          @Nullable BigDecimal collarPercent,
      @Option(names = "--max-rate", paramLabel = "GROUPS", description = "Per second.")
          @Nullable Long rate) {
    if (quantity == null && notional == null && rate == null && collarPercent == null) {
      throw new IllegalArgumentException(
          "expected --price-collar, --max-quantity, --max-notional or --max-rate");
    }
    if (currency != null && notional == null) {
      throw new IllegalArgumentException("--currency needs --max-notional");
    }
    Map<String, BigDecimal> notionals = new TreeMap<>();
    if (notional != null) {
      notionals.put(
          currency == null
              ? LimitConfig.DEFAULT_CURRENCY
              : InstrumentField.CURRENCY.normalizeValue(currency),
          notional);
    }
    BigDecimal defaultNotional = notionals.remove(LimitConfig.DEFAULT_CURRENCY);
    LimitConfig requested =
        new LimitConfig(accounts, quantity, defaultNotional, rate, notionals, collarPercent);
    options
        .createConfigClient()
        .changeConfig(config -> config.withLimits(mergeLimit(config.limits(), requested)));
  }

  @Command(
      name = "remove",
      description = "Removes the limits that were set for exactly this range.")
  void removeLimits(
      @Mixin OperatorOptions options,
      @Parameters(paramLabel = "RANGE", description = RANGE_DESCRIPTION) String accounts) {
    String range = AccountRanges.normalizeRange(accounts);
    options
        .createConfigClient()
        .changeConfig(
            config -> {
              List<LimitConfig> limits = new ArrayList<>(config.limits());
              if (!limits.removeIf(
                  limit -> AccountRanges.normalizeRange(limit.accounts()).equals(range))) {
                throw new IllegalArgumentException(
                    "range " + accounts + " has no limits: see `leglock limit list`");
              }
              return config.withLimits(limits);
            });
  }

  @Command(
      name = "list",
      description = "Prints the limits. For each limit, the narrowest range that sets it applies.")
  void listLimits(@Mixin OperatorOptions options) {
    System.out.print(
        YamlFiles.formatForDisplay(options.createConfigClient().fetchOrReadConfig().limits()));
  }

  @Command(
      name = "refusals",
      description =
          "Prints the most recent refusals by a limit, oldest first, as tab-separated columns.")
  void listRefusals(
      @Mixin ClientOptions options,
      @Option(
              names = "--account",
              paramLabel = "ACCOUNT",
              description = "Default: every account of the token.")
          @Nullable String accountName)
      throws IOException {
    try (LeglockClient client = options.connectClient()) {
      Markets markets = ClientOptions.awaitReply(client.getMarkets());
      int account = LeglockClient.ALL_ACCOUNTS;
      if (accountName != null) {
        GroupId id = markets.createId(accountName, accountName);
        markets.getCatalog().validateId(id);
        account = id.account();
      }
      List<LimitRefusal> refusals = ClientOptions.awaitReply(client.listLimitRefusals(account));
      System.out.println("refusedAt\taccount\ttradeDate\tid\tsubmittedBy\tcount\tcode\tdetail");
      for (LimitRefusal refusal : refusals) {
        System.out.println(
            String.join(
                "\t",
                Instant.ofEpochMilli(refusal.unixTimeMs()).toString(),
                markets.formatAccount(refusal.id().account()),
                Objects.toString(refusal.id().tradeDate(), "-"),
                refusal.id().text(),
                refusal.tokenName().replaceAll("\\P{Print}", "?"),
                Long.toString(refusal.count()),
                refusal.code().name(),
                refusal.detail()));
      }
    }
  }

  private static List<LimitConfig> mergeLimit(List<LimitConfig> existing, LimitConfig requested) {
    Map<String, LimitConfig> limits = new LinkedHashMap<>();
    existing.forEach(limit -> limits.put(AccountRanges.normalizeRange(limit.accounts()), limit));
    limits.merge(
        AccountRanges.normalizeRange(requested.accounts()),
        requested,
        (old, changed) -> changed.withDefaults(old));
    return List.copyOf(limits.values());
  }
}
