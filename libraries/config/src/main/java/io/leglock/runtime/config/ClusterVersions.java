package io.leglock.runtime.config;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * A range of values of {@code clusterVersion}. The committed value bounds the formats that nodes
 * and gateways write, so that the previous release can run until {@code cluster finalize-upgrade}.
 */
public record ClusterVersions(int min, int max) {
  /** The versions under which this release runs. A new cluster starts with the highest. */
  public static final ClusterVersions SUPPORTED = new ClusterVersions(7, 7);

  /** A valid config that this release must neither use, nor replace as if it were damaged. */
  public static final class UnsupportedException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    private UnsupportedException(String message) {
      super(message);
    }
  }

  /** Throws unless {@code version} is in this range, or absent as in the releases before 0.5.0. */
  void requireSupported(String field, @Nullable Integer version) {
    if (version != null && (version < min || version > max)) {
      throw new UnsupportedException(
          "%s is %d, but this release supports %s: %s"
              .formatted(
                  field,
                  version,
                  this,
                  version > max
                      ? "install a later release"
                      : "run `leglock cluster finalize-upgrade` with the previous release first"));
    }
  }

  /** Checks the tree of a config before its other fields, which a later release may have added. */
  public static void validateTree(String source, JsonNode config) {
    JsonNode version = config.path("clusterVersion");
    SUPPORTED.requireSupported(
        source + ": clusterVersion", version.isInt() ? version.intValue() : null);
  }

  @Override
  public String toString() {
    return min == max ? Integer.toString(min) : min + " to " + max;
  }
}
