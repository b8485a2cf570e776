package io.leglock.runtime.config;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;

/**
 * YAML whose first line is a comment with the checksum of the other lines. Plain text can follow
 * the document's end marker.
 */
public final class ChecksummedYaml {
  private static final String END_MARKER = "...\n";

  private ChecksummedYaml() {}

  public static String formatValue(Object value) {
    return formatValue(value, "");
  }

  public static String formatValue(Object value, String appendix) {
    String body = YamlFiles.formatValue(value) + (appendix.isEmpty() ? "" : END_MARKER + appendix);
    return formatChecksumLine(body) + body;
  }

  /** Throws {@link IllegalArgumentException} unless {@code text} is from {@link #formatValue}. */
  public static <T> T parseText(String source, String text, Class<T> type) {
    return parseText(source, text, type, tree -> {});
  }

  /** Also passes the tree to {@code validator}, before any of its fields is mapped. */
  public static <T> T parseText(
      String source, String text, Class<T> type, Consumer<JsonNode> validator) {
    String body = text.substring(text.indexOf('\n') + 1);
    if (!text.startsWith(formatChecksumLine(body))) {
      throw new IllegalArgumentException(source + " does not match its checksum");
    }
    return YamlFiles.parseBytes(
        source, splitAtEndMarker(body)[0].getBytes(StandardCharsets.UTF_8), type, validator);
  }

  public static String getAppendix(String text) {
    String[] parts = splitAtEndMarker(text);
    return parts.length == 1 ? "" : parts[1];
  }

  private static String[] splitAtEndMarker(String text) {
    int index = text.indexOf('\n' + END_MARKER) + 1;
    return index == 0
        ? new String[] {text}
        : new String[] {text.substring(0, index), text.substring(index + END_MARKER.length())};
  }

  private static String formatChecksumLine(String body) {
    return "# " + FixedSettings.formatChecksum("checksum", List.of(body)) + "\n";
  }
}
