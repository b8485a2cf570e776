package io.leglock.cli;

import io.leglock.protocol.access.AccountRange;
import io.leglock.runtime.config.AccountRanges;
import io.leglock.runtime.config.LimitConfig;
import io.leglock.runtime.config.YamlFiles;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages pre-trade limits. */
@Command(name = "limit", description = "Sets, lists and removes per-account pre-trade limits.")
final class LimitCommand {
  private static final String RANGE_DESCRIPTION = "Such as A0007, A0100-A0199 or all.";

  @Command(
      name = "set",
      description =
          "Sets limits for each account of a range. A limit that is not given keeps its value.")
  void setLimits(
      @Mixin OperatorOptions options,
      @Parameters(paramLabel = "RANGE", description = RANGE_DESCRIPTION) String accounts,
      @Option(names = "--max-quantity", paramLabel = "LOTS", description = "Per leg.")
          @Nullable Long quantity,
      @Option(
              names = "--max-notional",
              paramLabel = "AMOUNT",
              description = "Per group: the sum of quantity x limit price.")
          @Nullable Long notional,
      @Option(names = "--max-rate", paramLabel = "GROUPS", description = "Per second.")
          @Nullable Long rate) {
    if (quantity == null && notional == null && rate == null) {
      throw new IllegalArgumentException("expected --max-quantity, --max-notional or --max-rate");
    }
    LimitConfig requested = new LimitConfig(accounts, quantity, notional, rate);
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
    AccountRange range = AccountRanges.parseRange(accounts);
    options
        .createConfigClient()
        .changeConfig(
            config -> {
              List<LimitConfig> limits = new ArrayList<>(config.limits());
              if (!limits.removeIf(limit -> limit.getRange().equals(range))) {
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
        YamlFiles.formatValue(options.createConfigClient().fetchOrReadConfig().limits()));
  }

  private static List<LimitConfig> mergeLimit(List<LimitConfig> existing, LimitConfig requested) {
    Map<AccountRange, LimitConfig> limits = new LinkedHashMap<>();
    existing.forEach(limit -> limits.put(limit.getRange(), limit));
    limits.merge(requested.getRange(), requested, (old, changed) -> changed.withDefaults(old));
    return List.copyOf(limits.values());
  }
}
