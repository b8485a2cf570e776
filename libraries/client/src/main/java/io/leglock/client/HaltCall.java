package io.leglock.client;

import io.leglock.protocol.access.Grant;
import io.leglock.protocol.codec.Sha256;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltReply;
import io.leglock.protocol.message.client.HaltRequest;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns a kill switch on, and then gives every shard the highest ID that any has assigned. */
record HaltCall(
    String tokenName,
    int account,
    @Nullable String idempotencyKey,
    BiFunction<HaltRequest.Action, Halt, CompletableFuture<ShardHalts>> broadcaster,
    Function<Halt, CompletableFuture<List<CompletableFuture<ClientReply>>>> readStarter) {
  /** Call IDs are above all halt IDs, which identify the duplicates of ON_WITH_ID. */
  private static final long MIN_CALL_ID = 1L << 62;

  private static final int CALL_ID_HEX_DIGITS = 15;

  /** A shard without a leader delays the halt of the others by this much. */
  private static final long LOOKUP_TIMEOUT_MS = 1_000;

  CompletableFuture<Halt> sendRequests() {
    Halt call = new Halt(account, computeCallId());
    CompletableFuture<Void> lookup =
        idempotencyKey == null
            ? CompletableFuture.completedFuture(null)
            : readStarter.apply(call).thenCompose(this::requireNoLiftedHalt);
    return lookup
        .thenCompose(unused -> broadcaster.apply(HaltRequest.Action.ON, call))
        .thenCompose(this::distributeHaltId);
  }

  /** An earlier call that failed may have missed a shard, which would take this one for new. */
  private CompletableFuture<Void> requireNoLiftedHalt(
      List<CompletableFuture<ClientReply>> replies) {
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .exceptionally(failure -> null)
        .completeOnTimeout(null, LOOKUP_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .thenRun(
            () -> {
              for (CompletableFuture<ClientReply> reply : replies) {
                if (reply.exceptionally(failure -> null).getNow(null) instanceof HaltReply answer
                    && answer.assignedHaltId() != 0
                    && answer.halts().stream().noneMatch(halt -> halt.account() == account)) {
                  throw createConflict(answer.assignedHaltId());
                }
              }
            });
  }

  private RequestFailedException createConflict(long haltId) {
    return new RequestFailedException(
        ErrorCode.CONFLICT,
        "the kill switch stays off: the idempotency key \"%.80s\" belongs to haltId %d, which has been lifted"
            .formatted(idempotencyKey, haltId));
  }

  private long computeCallId() {
    String key = idempotencyKey == null ? UUID.randomUUID().toString() : idempotencyKey;
    String scopedKey = Grant.getOriginalName(tokenName) + "\n" + key;
    String hash = Sha256.computeHex(scopedKey.getBytes(StandardCharsets.UTF_8));
    return MIN_CALL_ID + HexFormat.fromHexDigitsToLong(hash, 0, CALL_ID_HEX_DIGITS);
  }

  /** Once every shard has this ID, each gives a later halt a higher one. */
  private CompletableFuture<Halt> distributeHaltId(ShardHalts halts) {
    Halt halt = new Halt(account, halts.getMaxAssignedHaltId());
    CompletableFuture<ShardHalts> finalHalts =
        halts.isAssignedByEveryShard(halt.haltId())
            ? CompletableFuture.completedFuture(halts)
            : broadcaster.apply(HaltRequest.Action.ON_WITH_ID, halt);
    return finalHalts.thenApply(
        replies -> {
          if (idempotencyKey != null && !replies.isHaltedOnEveryShard(account)) {
            throw createConflict(halt.haltId());
          }
          if (!replies.isConfirmedByEveryShard()) {
            throw new UnconfirmedHaltException(halt);
          }
          return halt;
        });
  }
}
