package io.leglock.runtime.config;

import org.jspecify.annotations.Nullable;

/**
 * A range of values of {@code clusterVersion}. The committed value bounds the formats that any
 * process writes, so that the previous release can run until {@code cluster finalize-upgrade}.
 */
public record ClusterVersions(int min, int max) {
  /** The versions under which this release runs. A new cluster starts with the highest. */
  public static final ClusterVersions SUPPORTED = new ClusterVersions(7, 7);

  /** Throws unless {@code version} is in this range, or absent as in the earlier releases. */
  void requireSupported(@Nullable Integer version) {
    if (version != null && (version < min || version > max)) {
      throw new IllegalArgumentException(
          "clusterVersion is " + version + ": expected " + min + " to " + max);
    }
  }
}
