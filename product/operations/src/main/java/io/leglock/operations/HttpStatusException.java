package io.leglock.operations;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;

/** A process answered with a status other than 2xx. */
public final class HttpStatusException extends IOException {
  private static final long serialVersionUID = 1L;

  private final int statusCode;
  private final String body;

  HttpStatusException(String url, int statusCode, String body) {
    super(url + " answered " + statusCode + ": " + body);
    this.statusCode = statusCode;
    this.body = body;
  }

  public int getStatusCode() {
    return statusCode;
  }

  public boolean isTokenError() {
    return statusCode == 401 || statusCode == 403;
  }

  /** Returns the {@code detail} of a problem response, or else the whole message. */
  public String getDetail() {
    return readField("detail", String.valueOf(getMessage()));
  }

  /** Returns the {@code code} of a problem response, or else an empty string. */
  public String getCode() {
    return readField("code", "");
  }

  private String readField(String name, String defaultValue) {
    try {
      return new ObjectMapper().readTree(body).path(name).asText(defaultValue);
    } catch (JsonProcessingException e) {
      return defaultValue;
    }
  }
}
