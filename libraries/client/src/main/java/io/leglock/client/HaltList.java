package io.leglock.client;

import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.Halt;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The kill switches that are on at any shard that answered.
 *
 * @param unavailableShards the shards that did not answer, whose switches may differ
 */
public record HaltList(List<Halt> halts, List<Integer> unavailableShards) {
  /** How long the other shards may take after the first reply. It covers an election. */
  private static final long REPLY_TIMEOUT_MS = 3_000;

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
    List<ClientReply> answers = new ArrayList<>();
    List<Integer> unavailableShards = new ArrayList<>();
    for (int shard = 0; shard < replies.size(); shard++) {
      CompletableFuture<ClientReply> reply = replies.get(shard);
      if (reply.isDone() && !reply.isCompletedExceptionally()) {
        answers.add(reply.join());
      } else {
        unavailableShards.add(shard);
      }
    }
    if (answers.isEmpty()) {
      // Every reply has failed, so this throws the first shard's error.
      var unused = replies.get(0).join();
    }
    return new HaltList(new ShardHalts(answers).listLatest(), List.copyOf(unavailableShards));
  }
}
