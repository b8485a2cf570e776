package io.leglock.operations.recovery;

import io.leglock.operations.ClusterException;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.AccountCounts;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.MarketChange;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.ReportedConfigVersion;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives one config from the copies that survive, such that every index keeps its name. */
final class ConfigMerge {
  /** A committed config, and where it was found. */
  record Input(String source, ConfigRecord stored) {
    boolean hasPolicy() {
      return stored.hasPolicy();
    }

    /** Nodes that were rolled back and moved commit their addresses, which outdates no input. */
    long getRevision() {
      return stored.findPolicyVersion().revision();
    }

    String formatText() {
      return new ReportedConfigVersion(source, stored.toVersion()).formatText();
    }
  }

  private final List<Input> inputs;
  private final ClusterConfig fileConfig;
  private final Function<String, @Nullable MarketTable> tableFinder;

  /** The inputs that are no ancestor of another, newest first. */
  private final List<Input> heads = new ArrayList<>();

  private final Input base;
  private final ClusterConfig layout;
  private final Markets markets;
  private final boolean isFileSuperseded;

  /**
   * Selects the newest tokens and limits, and the newest markets.
   *
   * @param fileConfig has the start-up settings, tokens and limits if no input has newer ones
   * @throws ClusterException if a market table is missing, or two inputs give an index two names
   */
  ConfigMerge(
      List<Input> inputs,
      ClusterConfig fileConfig,
      Function<String, @Nullable MarketTable> tableFinder) {
    this.inputs =
        inputs.stream()
            .sorted(
                Comparator.comparingLong(Input::getRevision)
                    .thenComparingInt(input -> input.stored().history().size())
                    .thenComparing(Input::hasPolicy)
                    .reversed())
            .toList();
    this.fileConfig = fileConfig;
    this.tableFinder = tableFinder;
    Input file = new Input("cluster.yaml", ConfigRecord.ofFile(fileConfig));
    base = this.inputs.stream().filter(Input::hasPolicy).findFirst().orElse(file);
    for (Input input : this.inputs.isEmpty() ? List.of(file) : this.inputs) {
      if (heads.stream()
          .noneMatch(head -> head.stored().containsVersion(input.stored().toVersion()))) {
        heads.add(input);
      }
    }
    Input selected = heads.get(0);
    for (Input head : heads) {
      if (findRenamedIndex(head, selected) != null) {
        selected = head;
      }
    }
    for (Input head : heads) {
      String problem = findRenamedIndex(head, selected);
      if (problem != null) {
        throw new ClusterException(
            "%s and %s, which give one index two names (%s): leave out the data of the abandoned history, and restart all nodes"
                .formatted(head.formatText(), selected.formatText(), problem));
      }
    }
    markets = loadMarkets(selected);
    layout = selected.stored().config();
    // The nodes have answered at the file's addresses, so a later config must not move them.
    isFileSuperseded =
        selected.stored().containsFile(fileConfig)
            && listNodeUrls(fileConfig).equals(listNodeUrls(layout));
  }

  private static List<String> listNodeUrls(ClusterConfig config) {
    return config.coordinators().stream().map(config::getHttpUrl).toList();
  }

  Markets getMarkets() {
    return markets;
  }

  /** Returns the newest input with tokens and limits. */
  ConfigRecord getBase() {
    return base.stored();
  }

  /** Returns whether every input is {@link #getBase} or an ancestor of it. */
  boolean isLinear() {
    return heads.equals(List.of(base));
  }

  boolean containsVersion(ReportedConfigVersion reported) {
    return heads.stream().anyMatch(head -> head.stored().containsVersion(reported.version()));
  }

  /** Says which changes of tokens and limits the result may lack. */
  List<String> listUnknowns() {
    return heads.stream()
        .filter(head -> !base.stored().containsVersion(head.stored().findPolicyVersion()))
        // Nodes that started empty have committed a file, which adds nothing to a newer record.
        .filter(
            head ->
                !base.stored().isCommitted()
                    || !head.stored().hasOneRevision()
                    || head.getRevision() > base.getRevision())
        .map(
            head ->
                "%s, but the tokens and limits are those of %s in %s, so a revoked token may work again and a limit may be missing"
                    .formatted(
                        head.formatText(),
                        "revision " + selectPolicy().revision(),
                        selectPolicy().equals(base.stored().config())
                            ? base.source()
                            : "cluster.yaml"))
        .toList();
  }

  /** Returns a descendant of every input. */
  ConfigRecord createRecord(Instant time) {
    ClusterConfig policy = selectPolicy();
    ClusterConfig merged =
        layout
            .withTokens(policy.tokens())
            .withLimits(policy.limits())
            .withCreditLimits(policy.creditLimits());
    if (!isFileSuperseded
        && fileConfig.coordinators().size() == merged.coordinators().size()
        && fileConfig.venues().size() == merged.venues().size()) {
      merged = fileConfig.withReplicatedState(merged);
    }
    merged = raiseCounts(merged).withClusterVersion(findHighestClusterVersion());
    requireOneIndexPerAccount(merged.accountCount());
    long revision =
        heads.stream()
                .mapToLong(head -> head.stored().config().revision())
                .reduce(fileConfig.revision(), Math::max)
            + 1;
    return ConfigRecord.mergeRecords(
        inputs.stream().map(Input::stored).toList(),
        merged.withRevision(revision),
        "recovered: tokens and limits of revision %d, markets of revision %d"
            .formatted(policy.revision(), layout.revision()),
        time);
  }

  /** An input may hold data in the formats of its version, so a recovery never lowers that. */
  private @Nullable Integer findHighestClusterVersion() {
    return Stream.concat(
            inputs.stream().map(input -> input.stored().config()), Stream.of(fileConfig))
        .map(ClusterConfig::clusterVersion)
        .filter(Objects::nonNull)
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  private void requireOneIndexPerAccount(int accountCount) {
    for (Input head : heads) {
      int storedCount = head.stored().config().accountCount();
      try {
        if (storedCount < accountCount && !isUnusedFile(head)) {
          AccountCounts.requireDistinctNames(
              loadMarkets(head).getAccounts(), storedCount, accountCount);
        }
      } catch (IllegalArgumentException e) {
        throw new ClusterException(
            "%s in %s: correct cluster.yaml, or leave out the data of an abandoned history"
                .formatted(e.getMessage(), head.source()),
            e);
      }
    }
  }

  /**
   * Stored groups can have every numbered symbol and account of {@link #layout}, and every account
   * of a history that went on after its first revision.
   */
  private ClusterConfig raiseCounts(ClusterConfig config) {
    int accountCount =
        heads.stream()
            .filter(head -> !head.stored().hasOneRevision())
            .mapToInt(head -> head.stored().config().accountCount())
            .reduce(layout.accountCount(), Math::max);
    return config.withMinCounts(layout.symbolCount(), accountCount);
  }

  /** The file proves nothing, but is the best guess at a revision that only a venue has. */
  private ClusterConfig selectPolicy() {
    boolean isFileNewer =
        heads.get(0).getRevision() > base.getRevision()
            && fileConfig.revision() > base.getRevision()
            && !fileConfig.tokens().isEmpty();
    return isFileNewer ? fileConfig : base.stored().config();
  }

  /** Empty nodes that committed an old file without its tables never had a lease. */
  private boolean isUnusedFile(Input input) {
    List<String> hashes = input.stored().config().toCatalog().manifest().listHashes();
    return input.stored().hasOneRevision()
        && hashes.stream().map(tableFinder).anyMatch(Objects::isNull);
  }

  private @Nullable String findRenamedIndex(Input from, Input to) {
    Catalog catalog = from.stored().config().toCatalog();
    if (isUnusedFile(from) || catalog.equals(to.stored().config().toCatalog())) {
      return null;
    }
    return new MarketChange(loadMarkets(from), loadMarkets(to)).findLostName();
  }

  private Markets loadMarkets(Input input) {
    Map<String, MarketTable> tables = new HashMap<>();
    for (String hash : input.stored().config().toCatalog().manifest().listHashes()) {
      MarketTable table = tableFinder.apply(hash);
      if (table == null) {
        throw new ClusterException(
            "%s, whose market table %s is in no input: pass a newer backup, or the data directories of all venues"
                .formatted(input.formatText(), hash));
      }
      tables.put(hash, table);
    }
    return Markets.of(input.stored().config().toCatalog(), tables);
  }
}
