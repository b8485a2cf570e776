package io.leglock.gateway.http;

import io.leglock.client.Caller;
import io.leglock.client.RequestFailedException;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Permission;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.http.ApiRequest;
import io.leglock.runtime.http.ApiResponse;
import io.leglock.runtime.http.ProblemException;
import java.util.concurrent.CompletableFuture;

/** Applies a caller's {@link Grant} to the account of an HTTP request. */
final class Authorization {
  private Authorization() {}

  static Caller getCaller(ApiRequest request) {
    return new Caller(request.grant.name(), request.token);
  }

  static void requirePermission(
      PolicySource policy, Grant grant, Permission permission, int account) {
    String denial = grant.findDenial(permission, account, policy.getMarkets());
    if (denial != null) {
      throw new ProblemException(ErrorCode.FORBIDDEN, denial);
    }
  }

  static int parseAccount(PolicySource policy, Grant grant, Permission permission, String name) {
    int account = policy.getMarkets().parseAccount(name);
    policy.getMarkets().getCatalog().validateId(new GroupId(account, name));
    requirePermission(policy, grant, permission, account);
    return account;
  }

  /** Without the parameter {@code account}, the request needs {@code permission} for all. */
  static int parseOptionalAccount(PolicySource policy, ApiRequest request, Permission permission) {
    String name = request.findParameter("account").orElse(null);
    if (name != null) {
      return parseAccount(policy, request.grant, permission, name);
    }
    requirePermission(policy, request.grant, permission, Grant.ALL_ACCOUNTS);
    return Grant.ALL_ACCOUNTS;
  }

  /** For a request with the caller's token, a leader's FORBIDDEN does not concern the gateway's. */
  static CompletableFuture<ApiResponse> reportCallerDenial(Throwable failure) {
    return CompletableFuture.failedFuture(
        failure.getCause() instanceof RequestFailedException denial
                && denial.getCode() == ErrorCode.FORBIDDEN
            ? new ProblemException(ErrorCode.FORBIDDEN, denial.getMessage())
            : failure);
  }
}
