package io.leglock.runtime.control;

import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.FixedSettings;
import io.leglock.runtime.config.YamlFiles;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * A config as processes log, send and store it.
 *
 * @param initialLogNodes the first members of the {@link ConfigLog}, or none if {@code config} is
 *     not committed
 */
record ConfigRecord(int formatVersion, List<Integer> initialLogNodes, ClusterConfig config) {
  private static final int FORMAT_VERSION = 1;

  ConfigRecord {
    FieldChecks.requireRange("formatVersion", formatVersion, FORMAT_VERSION, FORMAT_VERSION);
  }

  static ConfigRecord of(List<Integer> initialLogNodes, ClusterConfig config) {
    return new ConfigRecord(FORMAT_VERSION, initialLogNodes, config);
  }

  ConfigRecord withConfig(ClusterConfig newConfig) {
    return of(initialLogNodes, newConfig);
  }

  ConfigVersion toVersion() {
    return new ConfigVersion(!initialLogNodes.isEmpty(), config.revision());
  }

  /** Returns YAML whose first line is a comment with the checksum of the other lines. */
  String formatText() {
    String body = YamlFiles.formatValue(this);
    return formatChecksumLine(body) + body;
  }

  /** Throws {@link IllegalArgumentException} unless {@code text} is from {@link #formatText}. */
  static ConfigRecord parseText(String source, String text) {
    String body = text.substring(text.indexOf('\n') + 1);
    if (!text.startsWith(formatChecksumLine(body))) {
      throw new IllegalArgumentException(source + " does not match its checksum");
    }
    return YamlFiles.parseBytes(source, body.getBytes(StandardCharsets.UTF_8), ConfigRecord.class);
  }

  private static String formatChecksumLine(String body) {
    return "# " + FixedSettings.formatChecksum("checksum", List.of(body)) + "\n";
  }
}
