package io.leglock.runtime.http;

import io.leglock.protocol.access.Grant;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Optional;

/** A complete request whose caller may use its route. */
public final class ApiRequest {
  public final Grant grant;
  public final String token;
  public final QueryStringDecoder uri;
  public final HttpHeaders headers;
  public final byte[] body;

  /** The earliest {@link System#nanoTime} at which the request may have reached this host. */
  public final long arrivalNs;

  ApiRequest(
      Grant grant,
      String token,
      QueryStringDecoder uri,
      HttpHeaders headers,
      byte[] body,
      long arrivalNs) {
    this.arrivalNs = arrivalNs;
    this.grant = grant;
    this.token = token;
    this.uri = uri;
    this.headers = headers;
    this.body = body;
  }

  /** Rejects other parameters: a misspelled {@code account} must not halt every account. */
  public void validateParameters(String... allowedNames) {
    uri.parameters()
        .forEach(
            (name, values) -> {
              if (!List.of(allowedNames).contains(name)) {
                throw ProblemException.ofInvalid(
                    "query parameter \"%s\" is unknown: expected %s"
                        .formatted(
                            name,
                            allowedNames.length == 0 ? "none" : String.join(" or ", allowedNames)));
              }
              if (values.size() > 1) {
                throw ProblemException.ofInvalid(
                    "query parameter " + name + " has the values " + values + ": expected one");
              }
            });
  }

  public Optional<String> findParameter(String name) {
    return Optional.ofNullable(uri.parameters().get(name)).map(values -> values.get(0));
  }

  public String requireParameter(String name) {
    return findParameter(name)
        .orElseThrow(() -> ProblemException.ofInvalid("query parameter " + name + " is missing"));
  }
}
