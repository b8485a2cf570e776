package io.leglock.gateway.monitor;

import io.leglock.client.LeglockClient;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.HaltChange;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A kill switch that is on at one or more shards.
 *
 * @param account null for the switch of all accounts
 * @param unhaltedShards the shards that missed a change of the switch, and can trade
 * @param unavailableShards the shards without a reachable leader, whose switch is unknown
 * @param author who last turned it on, or null if no shard's history has that change
 * @param changedAt the time of that change, in ISO 8601
 */
public record HaltReport(
    @Nullable String account,
    List<Integer> unhaltedShards,
    List<Integer> unavailableShards,
    @Nullable String author,
    @Nullable String changedAt) {

  /**
   * Lists the switches of each shard's newest replica, so it needs no quorum. Only a leader
   * confirms one, since an unreachable majority may have lifted it.
   */
  static List<HaltReport> listHalts(List<ShardStatus> replicas, int shardCount, Markets markets) {
    Map<Integer, ShardStatus> newestByShard = new TreeMap<>();
    replicas.stream()
        .sorted(Comparator.comparingLong(ShardStatus::appliedIndex))
        .forEach(replica -> newestByShard.put(replica.shard(), replica));
    Set<Integer> stoppedShards = new HashSet<>();
    Set<Integer> servingShards = new HashSet<>();
    for (ShardStatus replica : replicas) {
      if (replica.stop() != null) {
        stoppedShards.add(replica.shard());
      } else if (replica.leaderNode() == replica.node() && replica.waitReason() == null) {
        servingShards.add(replica.shard());
      }
    }
    // A stopped shard trades nothing, whatever its switches are.
    servingShards.removeAll(stoppedShards);
    List<Integer> unavailableShards =
        IntStream.range(0, shardCount)
            .filter(shard -> !servingShards.contains(shard) && !stoppedShards.contains(shard))
            .boxed()
            .toList();

    Map<Integer, Set<Integer>> haltedShardsByAccount = new TreeMap<>();
    Map<Integer, HaltChange> changeByAccount = new TreeMap<>();
    for (ShardStatus replica : newestByShard.values()) {
      for (int account : replica.haltedAccounts()) {
        haltedShardsByAccount
            .computeIfAbsent(account, unused -> new HashSet<>())
            .add(replica.shard());
      }
      replica
          .haltChanges()
          .forEach(change -> changeByAccount.merge(change.account(), change, HaltChange::getLater));
    }
    List<HaltReport> halts = new ArrayList<>();
    haltedShardsByAccount.forEach(
        (account, haltedShards) -> {
          HaltChange change = changeByAccount.get(account);
          halts.add(
              new HaltReport(
                  account == LeglockClient.ALL_ACCOUNTS ? null : markets.formatAccount(account),
                  servingShards.stream()
                      .filter(shard -> !haltedShards.contains(shard))
                      .sorted()
                      .toList(),
                  unavailableShards,
                  change == null ? null : change.author(),
                  change == null ? null : Instant.ofEpochMilli(change.unixTimeMs()).toString()));
        });
    return halts;
  }

  static List<Alert> listAlerts(List<HaltReport> halts) {
    List<Alert> alerts = new ArrayList<>();
    List<String> haltedAccounts = new ArrayList<>();
    List<String> unconfirmedSwitches = new ArrayList<>();
    for (HaltReport halt : halts) {
      if (!halt.unhaltedShards.isEmpty()) {
        alerts.add(new Alert(Alert.Level.ERROR, halt.describePartialHalt()));
      } else if (!halt.unavailableShards.isEmpty()) {
        unconfirmedSwitches.add(halt.formatAccount());
      } else if (halt.account == null) {
        alerts.add(new Alert(Alert.Level.WARNING, "The kill switch for all accounts is on."));
      } else {
        haltedAccounts.add(halt.account);
      }
    }
    if (!unconfirmedSwitches.isEmpty()) {
      alerts.add(
          new Alert(
              Alert.Level.ERROR,
              "The kill switch for %s is not confirmed at every shard. No reachable leader, so may still trade: %s"
                  .formatted(
                      Alert.formatNames(unconfirmedSwitches),
                      formatShards(halts.get(0).unavailableShards))));
    }
    if (!haltedAccounts.isEmpty()) {
      alerts.add(
          new Alert(Alert.Level.WARNING, "Halted accounts: " + Alert.formatNames(haltedAccounts)));
    }
    return alerts;
  }

  /** Returns whether every shard is known to refuse the account's groups. */
  boolean coversEveryShard() {
    return unhaltedShards.isEmpty() && unavailableShards.isEmpty();
  }

  private String describePartialHalt() {
    return "The kill switch for %s is on at only some shards, so turn it on or off again. Can still trade: %s"
            .formatted(formatAccount(), formatShards(unhaltedShards))
        + (unavailableShards.isEmpty()
            ? ""
            : ". No reachable leader, so may still trade: " + formatShards(unavailableShards));
  }

  private String formatAccount() {
    return Objects.requireNonNullElse(account, "all accounts");
  }

  /** Returns one line that says who set the switch. */
  public String formatAuthor() {
    return "Kill switch for %s: %s"
        .formatted(
            formatAccount(),
            author == null
                ? "its author is not recorded"
                : "set by %s at %s".formatted(author.replaceAll("\\P{Print}", "?"), changedAt));
  }

  private static String formatShards(List<Integer> shards) {
    return (shards.size() == 1 ? "shard " : "shards ")
        + Alert.formatNames(shards.stream().map(String::valueOf).toList());
  }
}
