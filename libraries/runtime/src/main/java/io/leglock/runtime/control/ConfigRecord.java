package io.leglock.runtime.control;

import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.config.ChecksummedYaml;
import io.leglock.runtime.config.ClusterConfig;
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

  String formatText() {
    return ChecksummedYaml.formatValue(this);
  }

  static ConfigRecord parseText(String source, String text) {
    return ChecksummedYaml.parseText(source, text, ConfigRecord.class);
  }
}
