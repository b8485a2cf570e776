package io.leglock.client;

import io.leglock.protocol.codec.Sha256;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltRequest;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Turns a kill switch on, and then gives every shard the highest ID that any has assigned. */
record HaltCall(
    String tokenName,
    int account,
    @Nullable String idempotencyKey,
    BiFunction<HaltRequest.Action, Halt, CompletableFuture<ShardHalts>> broadcaster) {
  /** Call IDs are above all halt IDs, which identify the duplicates of ON_WITH_ID. */
  private static final long MIN_CALL_ID = 1L << 62;

  private static final int CALL_ID_HEX_DIGITS = 15;

  CompletableFuture<Halt> sendRequests() {
    return broadcaster
        .apply(HaltRequest.Action.ON, new Halt(account, computeCallId()))
        .thenCompose(this::distributeHaltId);
  }

  private long computeCallId() {
    String key = idempotencyKey == null ? UUID.randomUUID().toString() : idempotencyKey;
    String hash = Sha256.computeHex((tokenName + "\n" + key).getBytes(StandardCharsets.UTF_8));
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
            throw new RequestFailedException(
                ErrorCode.CONFLICT,
                "the kill switch stays off: the idempotency key \"%.80s\" belongs to haltId %d, which has been lifted"
                    .formatted(idempotencyKey, halt.haltId()));
          }
          if (!replies.isConfirmedByEveryShard()) {
            throw new UnconfirmedHaltException(halt);
          }
          return halt;
        });
  }
}
