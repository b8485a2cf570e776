package io.leglock.cli;

import io.leglock.protocol.market.InstrumentField;
import io.leglock.runtime.config.AccountRanges;
import io.leglock.runtime.config.LimitConfig;
import io.leglock.runtime.config.YamlFiles;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages pre-trade limits. */
@Command(name = "limit", description = "Sets, lists and removes per-account pre-trade limits.")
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
