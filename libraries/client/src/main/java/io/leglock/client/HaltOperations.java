package io.leglock.client;

import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.transport.ActorHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The kill switch methods of {@link LeglockClient}, which documents them. */
final class HaltOperations {
  private final ClusterCalls calls;

  HaltOperations(ClusterCalls calls) {
    this.calls = calls;
  }

  CompletableFuture<Void> setHalted(int account, boolean halted, Duration age) {
    long issuedNs = ActorHost.getNowNs() - TimeUnit.NANOSECONDS.convert(age);
    if (age.isNegative() || age.compareTo(ClientSettings.MAX_TIMEOUT) > 0) {
      return CompletableFuture.failedFuture(
          new RequestFailedException(
              ErrorCode.INVALID,
              "the request's age " + age + " is outside 0 to " + ClientSettings.MAX_TIMEOUT));
    }
    return halted
        ? haltTradingOnBehalfOf(Caller.SELF, account, null).thenAccept(halt -> {})
        : sendHaltRequest(
                HaltRequest.Action.OFF_BY_TIME, new Halt(account, 0), issuedNs, Caller.SELF)
            .thenAccept(halts -> {});
  }

  CompletableFuture<Halt> haltTradingOnBehalfOf(
      Caller caller, int account, @Nullable String idempotencyKey) {
    return new HaltCall(
            caller.tokenName(),
            account,
            idempotencyKey,
            (action, halt) -> sendHaltRequest(action, halt, 0, caller),
            call -> startHaltRequests(HaltRequest.Action.READ, call, 0, caller))
        .sendRequests();
  }

  CompletableFuture<List<HaltChange>> listHaltChanges(Caller caller) {
    return sendHaltRequest(
            HaltRequest.Action.READ_HISTORY, new Halt(LeglockClient.ALL_ACCOUNTS, 0), 0, caller)
        .thenApplyAsync(ShardHalts::mergeHistories);
  }

  CompletableFuture<List<Halt>> listHalts() {
    return readHalts(Caller.SELF).thenApply(ShardHalts::listLatest);
  }

  CompletableFuture<HaltList> listAvailableHalts(Caller caller) {
    Halt noHalt = new Halt(LeglockClient.ALL_ACCOUNTS, 0);
    return startHaltRequests(HaltRequest.Action.READ_HISTORY, noHalt, 0, caller)
        .thenCompose(HaltList::collectReplies);
  }

  CompletableFuture<Void> liftHaltOnBehalfOf(Caller caller, Halt halt) {
    return readHalts(caller)
        .thenCompose(
            halts -> {
              Halt latest = halts.findLatest(halt.account()).orElse(null);
              if (latest == null) {
                if (halts.listLatest().stream().anyMatch(on -> on.haltId() == halt.haltId())) {
                  throw new RequestFailedException(
                      ErrorCode.CONFLICT,
                      "haltId %d stays on, because it belongs to another kill switch: pass the account with which it was set, or none for all accounts"
                          .formatted(halt.haltId()));
                }
                return CompletableFuture.completedFuture(halts);
              } else if (!latest.equals(halt)) {
                throw new RequestFailedException(
                    ErrorCode.CONFLICT,
                    "the kill switch stays on: its haltId is %d, not %d"
                        .formatted(latest.haltId(), halt.haltId()));
              }
              return sendHaltRequest(HaltRequest.Action.OFF_BY_ID, halt, 0, caller);
            })
        .thenAccept(halts -> {});
  }

  private CompletableFuture<ShardHalts> readHalts(Caller caller) {
    return sendHaltRequest(
        HaltRequest.Action.READ, new Halt(LeglockClient.ALL_ACCOUNTS, 0), 0, caller);
  }

  private CompletableFuture<ShardHalts> sendHaltRequest(
      HaltRequest.Action action, Halt halt, long issuedNs, Caller author) {
    return startHaltRequests(action, halt, issuedNs, author)
        .thenCompose(ClusterCalls::joinReplies)
        .thenApply(ShardHalts::new);
  }

  private CompletableFuture<List<CompletableFuture<ClientReply>>> startHaltRequests(
      HaltRequest.Action action, Halt halt, long issuedNs, Caller author) {
    if (halt.account() < LeglockClient.ALL_ACCOUNTS || halt.account() == Integer.MAX_VALUE) {
      return CompletableFuture.failedFuture(
          new RequestFailedException(
              ErrorCode.INVALID, "account " + halt.account() + " is not an account index"));
    }
    return calls
        .getTopology()
        .thenApply(
            topology ->
                calls.startShardRequests(
                    topology,
                    (shard, deadlineNs) ->
                        new KillSwitchRequest(shard, action, halt, issuedNs, author, deadlineNs)));
  }
}
