package io.leglock.runtime.monitor;

import io.leglock.client.LeglockClient;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.market.Markets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A kill switch that is on at one or more shards.
 *
 * @param account null for the switch of all accounts
 * @param unhaltedShards the shards that missed a change of the switch, and can trade
 */
public record HaltReport(@Nullable String account, List<Integer> unhaltedShards) {
  /** Reads the newest replica of each shard, so it needs no quorum. */
  static List<HaltReport> listHalts(List<ShardStatus> replicas, Markets markets) {
    Map<Integer, Set<Integer>> accountsByShard = new TreeMap<>();
    replicas.stream()
        .sorted(Comparator.comparingLong(ShardStatus::appliedIndex))
        .forEach(
            replica -> accountsByShard.put(replica.shard(), Set.copyOf(replica.haltedAccounts())));
    // A stopped shard trades nothing, whatever its switches are.
    Set<Integer> runningShards = new TreeSet<>(accountsByShard.keySet());
    replicas.stream()
        .filter(replica -> replica.stop() != null)
        .map(ShardStatus::shard)
        .forEach(runningShards::remove);
    return accountsByShard.values().stream()
        .flatMap(Set::stream)
        .distinct()
        .sorted()
        .map(
            account ->
                new HaltReport(
                    account == LeglockClient.ALL_ACCOUNTS ? null : markets.formatAccount(account),
                    runningShards.stream()
                        .filter(
                            shard ->
                                !accountsByShard.getOrDefault(shard, Set.of()).contains(account))
                        .toList()))
        .toList();
  }
}
