package io.leglock.runtime.monitor;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Binds status records to JSON. Unknown fields are ignored, for the sake of rolling upgrades. */
public final class StatusJson {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private StatusJson() {}

  public static byte[] encodeValue(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static NodeStatus decodeStatus(byte[] json) {
    try {
      return MAPPER.readValue(json, NodeStatus.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
