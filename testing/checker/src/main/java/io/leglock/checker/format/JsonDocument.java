package io.leglock.checker.format;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;

/** A JSON file that holds one value: {@code {"format", "version", "content"}}. */
public final class JsonDocument {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private static final int VERSION = 1;

  private JsonDocument() {}

  public static void write(Path file, String format, Object content) throws IOException {
    ObjectNode document = MAPPER.createObjectNode().put("format", format).put("version", VERSION);
    MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValue(file.toFile(), document.putPOJO("content", content));
  }

  public static <T> T read(Path file, String format, Class<T> type) throws IOException {
    try {
      JsonNode document = MAPPER.readTree(file.toFile());
      if (!document.path("format").asText().equals(format)
          || document.path("version").asInt() != VERSION
          || !document.hasNonNull("content")) {
        throw new IOException(
            "%s has format \"%s\" and version %d: expected \"%s\", %d and a content field"
                .formatted(
                    file,
                    document.path("format").asText(),
                    document.path("version").asInt(),
                    format,
                    VERSION));
      }
      return MAPPER.treeToValue(document.get("content"), type);
    } catch (JsonProcessingException e) {
      throw new IOException(file + ": " + e.getOriginalMessage(), e);
    }
  }
}
