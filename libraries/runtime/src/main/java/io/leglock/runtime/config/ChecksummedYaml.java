package io.leglock.runtime.config;

import java.nio.charset.StandardCharsets;
import java.util.List;

/** YAML whose first line is a comment with the checksum of the other lines. */
public final class ChecksummedYaml {
  private ChecksummedYaml() {}

  public static String formatValue(Object value) {
    String body = YamlFiles.formatValue(value);
    return formatChecksumLine(body) + body;
  }

  /** Throws {@link IllegalArgumentException} unless {@code text} is from {@link #formatValue}. */
  public static <T> T parseText(String source, String text, Class<T> type) {
    String body = text.substring(text.indexOf('\n') + 1);
    if (!text.startsWith(formatChecksumLine(body))) {
      throw new IllegalArgumentException(source + " does not match its checksum");
    }
    return YamlFiles.parseBytes(source, body.getBytes(StandardCharsets.UTF_8), type);
  }

  private static String formatChecksumLine(String body) {
    return "# " + FixedSettings.formatChecksum("checksum", List.of(body)) + "\n";
  }
}
