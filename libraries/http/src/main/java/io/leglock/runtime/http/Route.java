package io.leglock.runtime.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.concurrent.CompletableFuture;

/**
 * One operation of the API.
 *
 * @param path exact, or a prefix followed by {@code {id}}
 * @param concurrent whether the handler may start before earlier requests on its connection are
 *     answered. Reads never do, so that pipelined responses cannot show a status going backward.
 * @param handler runs on an event loop, so it must not block
 */
public record Route(
    HttpMethod method,
    String path,
    Access access,
    int maxBodyBytes,
    boolean concurrent,
    Handler handler) {
  public static final int MAX_BODY_BYTES = 64 * 1024;

  private static final String ID_PARAMETER = "{id}";

  /** The credentials that a route requires. */
  public enum Access {
    PUBLIC,
    TOKEN,
    /** Uses the last known policy. The handler must check the lease, and then the token again. */
    TOKEN_WITHOUT_LEASE,
    /** Uses the last known policy, so that an operator can inspect a node that has no quorum. */
    ADMIN_WITHOUT_LEASE
  }

  public interface Handler {
    CompletableFuture<ApiResponse> handleRequest(ApiRequest request);
  }

  public Route(HttpMethod method, String path, Access access, Handler handler) {
    this(method, path, access, MAX_BODY_BYTES, false, handler);
  }

  public static Route ofConstant(String path, ApiResponse response) {
    return new Route(
        HttpMethod.GET,
        path,
        Access.PUBLIC,
        request -> CompletableFuture.completedFuture(response));
  }

  boolean matchesPath(String requestPath) {
    return path.endsWith(ID_PARAMETER)
        ? requestPath.regionMatches(0, path, 0, path.length() - ID_PARAMETER.length())
        : requestPath.equals(path);
  }
}
