package io.leglock.gateway;

import io.leglock.client.GroupResult;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.concurrent.CompletableFuture;

/** The outcomes that the gateway's own node stores. Reading them needs no quorum. */
public interface LocalOutcomes {
  /** For a gateway that runs as a process of its own. */
  LocalOutcomes NONE = id -> CompletableFuture.completedFuture(false);

  CompletableFuture<Boolean> mayHaveOutcome(GroupId id);

  /** Returns whether the cluster, which never sees the caller's token, rejected the gateway's. */
  static boolean isGatewayRejected(GroupResult result) {
    return result.errorCode() == ErrorCode.UNAUTHENTICATED
        || result.errorCode() == ErrorCode.FORBIDDEN;
  }

  /** Returns UNKNOWN in place of a refusal of an ID whose outcome this node has. */
  default CompletableFuture<GroupResult> verifyRefusal(GroupResult result) {
    if (!result.isRefusedWithoutLookup() && !isGatewayRejected(result)) {
      return CompletableFuture.completedFuture(result);
    }
    String detail = "an earlier submission of the ID may have traded; " + result.detail();
    return mayHaveOutcome(result.id())
        .thenApply(
            mayHaveOutcome ->
                mayHaveOutcome
                    ? GroupResult.ofError(result.id(), result.group(), ErrorCode.UNKNOWN, detail)
                    : result);
  }
}
