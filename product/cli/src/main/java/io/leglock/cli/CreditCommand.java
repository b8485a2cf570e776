package io.leglock.cli;

import io.leglock.cli.trade.CreditUseCommand;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.CreditLimitConfig;
import io.leglock.runtime.config.YamlFiles;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages credit limits. */
@Command(
    name = "credit",
    description = "Sets and lists limits on the notional of a trade date, and shows their use.",
    subcommands = CreditUseCommand.class)
final class CreditCommand {
  /** The fields of a limit. Each one that is absent keeps its value. */
  static final class Fields {
    @Parameters(paramLabel = "NAME", description = "Names the limit.")
    private String name = "";

    @Option(
        names = "--accounts",
        split = ",",
        paramLabel = "RANGE",
        description = "Accounts, ranges such as A0100-A0199, or all.")
    private @Nullable List<String> accounts;

    @Option(
        names = "--max-notional",
        paramLabel = "AMOUNT",
        description = "Per date: the sum of quantity x multiplier x |price| of all fills.")
    private @Nullable BigDecimal maxNotional;

    @Option(names = "--currency", paramLabel = "CODE", description = "Default: USD.")
    private @Nullable String currency;

    @Option(
        names = "--per-account",
        description = "Gives each account the limit separately (default: they share it).")
    private boolean perAccount;

    private CreditLimitConfig createLimit(Instant time) {
      if (accounts == null || maxNotional == null) {
        throw new IllegalArgumentException(
            "credit limit \"" + name + "\" is new: expected --accounts and --max-notional");
      }
      return new CreditLimitConfig(
          name, accounts, perAccount, maxNotional, currency, time.toString(), null);
    }

    private CreditLimitConfig changeLimit(CreditLimitConfig old, Instant time) {
      if ((perAccount && !old.perAccount())
          || (currency != null && !currency.equalsIgnoreCase(old.currency()))) {
        throw new IllegalArgumentException(
            "credit limit \"%s\" has currency %s and perAccount %s, which cannot change: set a limit with another name"
                .formatted(name, old.currency(), old.perAccount()));
      }
      return old.withChanges(accounts, maxNotional, time);
    }
  }

  @Command(
      name = "set",
      description =
          "Creates a limit, which counts groups from now on, or changes one and keeps its use.")
  void setLimit(@Mixin OperatorOptions options, @Mixin Fields fields) {
    options.createConfigClient().changeConfig(config -> applyFields(config, fields));
  }

  @Command(name = "remove", description = "Removes a limit and its use.")
  void removeLimit(
      @Mixin OperatorOptions options,
      @Parameters(paramLabel = "NAME", description = "Names the limit.") String name) {
    options
        .createConfigClient()
        .changeConfig(
            config -> {
              List<CreditLimitConfig> limits = new ArrayList<>(config.creditLimits());
              if (!limits.removeIf(limit -> limit.name().equalsIgnoreCase(name))) {
                throw new IllegalArgumentException(
                    "credit limit \"" + name + "\" is unknown: see `leglock credit list`");
              }
              return config.withCreditLimits(limits);
            });
  }

  @Command(
      name = "list",
      description = "Prints the limits. Each one that covers an account applies.")
  void listLimits(@Mixin OperatorOptions options) {
    System.out.print(
        YamlFiles.formatForDisplay(
            options.createConfigClient().fetchOrReadConfig().creditLimits()));
  }

  private static ClusterConfig applyFields(ClusterConfig config, Fields fields) {
    Instant time = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    List<CreditLimitConfig> limits = new ArrayList<>(config.creditLimits());
    if (limits.stream().noneMatch(limit -> limit.name().equalsIgnoreCase(fields.name))) {
      limits.add(fields.createLimit(time));
    } else {
      limits.replaceAll(
          limit ->
              limit.name().equalsIgnoreCase(fields.name) ? fields.changeLimit(limit, time) : limit);
    }
    return config.withCreditLimits(limits);
  }
}
