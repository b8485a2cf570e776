package io.leglock.client;

import io.leglock.protocol.access.Role;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.HaltReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The kill switches that are on at any shard that answered.
 *
 * @param unavailableShards the shards that did not answer, whose switches may differ
 * @param unhaltedShardsByAccount for each switch that is on at only some shards, those that
 *     answered without it and can trade
 * @param changeByAccount who last turned each switch on, if a shard that has it recorded that
 * @param ownerByAccount the lowest role that may lift each halt
 */
public record HaltList(
    List<Halt> halts,
    List<Integer> unavailableShards,
    Map<Integer, List<Integer>> unhaltedShardsByAccount,
    Map<Integer, HaltChange> changeByAccount,
    Map<Integer, Role> ownerByAccount) {
  /** How long the other shards may take after the first reply. It covers an election. */
  private static final long REPLY_TIMEOUT_MS = 3_000;

  /** Returns whether every shard has answered that the switch of {@code account} is on. */
  public boolean isHaltedOnEveryShard(int account) {
    return unavailableShards.isEmpty()
        && !unhaltedShardsByAccount.containsKey(account)
        && halts.stream().anyMatch(halt -> halt.account() == account);
  }

  /** Merges {@code replies}, which are in shard order. Fails only if all of them fail. */
  static CompletableFuture<HaltList> collectReplies(List<CompletableFuture<ClientReply>> replies) {
    CompletableFuture<Void> allDone =
        CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new));
    for (CompletableFuture<ClientReply> reply : replies) {
      var unused =
          reply.thenCompose(
              answer -> allDone.completeOnTimeout(null, REPLY_TIMEOUT_MS, TimeUnit.MILLISECONDS));
    }
    return allDone.handle((unused, failure) -> mergeReplies(replies));
  }

  private static HaltList mergeReplies(List<CompletableFuture<ClientReply>> replies) {
    Map<Integer, ClientReply> answers = new TreeMap<>();
    List<Integer> unavailableShards = new ArrayList<>();
    for (int shard = 0; shard < replies.size(); shard++) {
      CompletableFuture<ClientReply> reply = replies.get(shard);
      if (reply.isDone() && !reply.isCompletedExceptionally()) {
        answers.put(shard, reply.join());
      } else {
        unavailableShards.add(shard);
      }
    }
    if (answers.isEmpty()) {
      // Every reply has failed, so this throws the first shard's error.
      var unused = replies.get(0).join();
    }
    ShardHalts shardHalts = new ShardHalts(List.copyOf(answers.values()));
    List<Halt> halts = shardHalts.listLatest();
    Map<Integer, List<Integer>> unhaltedShardsByAccount = new TreeMap<>();
    answers.forEach(
        (shard, answer) -> {
          Set<Integer> accounts =
              ((HaltReply) answer).halts().stream().map(Halt::account).collect(Collectors.toSet());
          for (Halt halt : halts) {
            if (!accounts.contains(halt.account())) {
              unhaltedShardsByAccount
                  .computeIfAbsent(halt.account(), account -> new ArrayList<>())
                  .add(shard);
            }
          }
        });
    return new HaltList(
        halts,
        List.copyOf(unavailableShards),
        unhaltedShardsByAccount,
        shardHalts.findHaltingChanges(),
        shardHalts.findOwners());
  }
}
