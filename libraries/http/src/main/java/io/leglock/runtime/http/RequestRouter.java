package io.leglock.runtime.http;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.metrics.Metrics;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Selects a request's route and checks its token, before any of its body is buffered. */
final class RequestRouter {
  private static final Grant ANONYMOUS = new Grant("anonymous", List.of(), false);
  private static final String BEARER_PREFIX = "Bearer ";

  /** A route with the caller who may use it. */
  record Match(
      Route route, Grant grant, String token, QueryStringDecoder uri, HttpHeaders headers) {
    static Match ofError(ApiResponse response) {
      return new Match(
          Route.ofConstant("", response),
          ANONYMOUS,
          "",
          new QueryStringDecoder(""),
          EmptyHttpHeaders.INSTANCE);
    }

    /** Starts the handler. The result always completes normally. */
    CompletableFuture<ApiResponse> startHandler(byte[] body, long arrivalNs) {
      CompletableFuture<ApiResponse> response;
      try {
        response =
            route
                .handler()
                .handleRequest(new ApiRequest(grant, token, uri, headers, body, arrivalNs));
      } catch (RuntimeException e) {
        response = CompletableFuture.failedFuture(e);
      }
      return response.exceptionally(
          failure -> markNotLookedUp(ProblemException.ofFailure(failure), route).toResponse());
    }
  }

  private final List<Route> routes;
  private final PolicySource accessPolicy;
  private final Metrics metrics;

  RequestRouter(List<Route> routes, PolicySource accessPolicy, Metrics metrics) {
    this.metrics = metrics;
    this.routes = routes;
    this.accessPolicy = accessPolicy;
  }

  Match matchRequest(HttpRequest request) {
    try {
      QueryStringDecoder uri = decodeUri(request.uri());
      HttpMethod method =
          request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
      for (Route route : routes) {
        if (route.method().equals(method) && route.matchesPath(uri.path())) {
          String token = readToken(request);
          return new Match(route, authorizeToken(token, route), token, uri, request.headers());
        }
      }
      return Match.ofError(describeMismatch(method, uri.path()));
    } catch (ProblemException problem) {
      return Match.ofError(problem.toResponse());
    }
  }

  AccessPolicy getPolicy() {
    return accessPolicy.getPolicy();
  }

  /**
   * Checks the token again if {@code matchedPolicy} has ended, since a body can come much later.
   */
  @SuppressWarnings("ReferenceEquality") // An equal policy only costs a second check.
  Match refreshMatch(Match match, AccessPolicy matchedPolicy) {
    if (accessPolicy.hasLease() && getPolicy() == matchedPolicy) {
      return match;
    }
    try {
      return new Match(
          match.route(),
          authorizeToken(match.token(), match.route()),
          match.token(),
          match.uri(),
          match.headers());
    } catch (ProblemException problem) {
      return Match.ofError(problem.toResponse());
    }
  }

  /** An exception ends a submission before any leader has looked its ID up. */
  static ProblemException markNotLookedUp(ProblemException problem, Route route) {
    if (route.access() == Route.Access.TOKEN_WITHOUT_LEASE) {
      problem.setLookedUp(false);
    }
    return problem;
  }

  private Grant authorizeToken(String token, Route route) {
    try {
      return requireGrant(token, route);
    } catch (ProblemException problem) {
      throw markNotLookedUp(problem, route);
    }
  }

  private Grant requireGrant(String token, Route route) {
    if (route.access() == Route.Access.PUBLIC) {
      return ANONYMOUS;
    }
    if (token.isEmpty()) {
      throw new ProblemException(
          ErrorCode.UNAUTHENTICATED, "the header \"Authorization: Bearer TOKEN\" is missing");
    }
    boolean hasLease = accessPolicy.hasLease();
    Grant grant = accessPolicy.getPolicy().findGrant(token);
    boolean isSubmission = route.access() == Route.Access.TOKEN_WITHOUT_LEASE;
    // An expired policy may lack a new token.
    boolean needsLease =
        isSubmission ? grant == null : route.access() != Route.Access.ADMIN_WITHOUT_LEASE;
    if (needsLease && !hasLease) {
      if (isSubmission) {
        metrics.getNoLeaderCounter().incrementAndGet();
      }
      throw new ProblemException(ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON);
    }
    if (grant == null) {
      throw new ProblemException(ErrorCode.UNAUTHENTICATED, "the bearer token is unknown");
    }
    if (grant.gateway()) {
      throw new ProblemException(ErrorCode.FORBIDDEN, grant.describeRole("use " + route.path()));
    }
    if (route.access() == Route.Access.ADMIN_WITHOUT_LEASE && !grant.admin()) {
      throw new ProblemException(
          ErrorCode.FORBIDDEN,
          "token \"" + grant.name() + "\" is not an admin token, which " + route.path() + " needs");
    }
    return grant;
  }

  private ApiResponse describeMismatch(HttpMethod method, String path) {
    String allowedMethods =
        routes.stream()
            .filter(route -> route.matchesPath(path))
            .map(route -> route.method().name())
            .collect(Collectors.joining(", "));
    if (allowedMethods.isEmpty()) {
      return new ProblemException(404, "UNKNOWN_PATH", "path \"" + path + "\" is unknown")
          .toResponse();
    }
    return new ProblemException(
            405, "METHOD_NOT_ALLOWED", "method is " + method + ": expected " + allowedMethods)
        .toResponse(Map.of(HttpHeaderNames.ALLOW, allowedMethods));
  }

  private static String readToken(HttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    return header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        ? header.substring(BEARER_PREFIX.length()).strip()
        : "";
  }

  private static QueryStringDecoder decodeUri(String text) {
    try {
      // The decoder is lazy, so these calls are what detects a bad percent escape.
      QueryStringDecoder uri = new QueryStringDecoder(text);
      uri.path();
      uri.parameters();
      return uri;
    } catch (IllegalArgumentException e) {
      throw ProblemException.ofInvalid("malformed URL: " + e.getMessage());
    }
  }
}
