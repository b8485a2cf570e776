package io.leglock.runtime.config.replication;

import io.leglock.protocol.cluster.LoggedConfig;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * Identifies a config. Only {@link ConfigRecord#containsVersion} orders two versions, because after
 * a rollback two different configs can have one revision.
 *
 * @param isCommitted false for a config that was only read from {@code cluster.yaml}
 * @param hash covers this config and all earlier ones. It is empty if the config is not committed,
 *     or was stored in format 1.
 */
public record ConfigVersion(boolean isCommitted, long revision, String hash) implements Encodable {
  /** A shard that has logged no revision has a version that every config contains. */
  public static ConfigVersion of(LoggedConfig logged) {
    return new ConfigVersion(!logged.hash().isEmpty(), logged.revision(), logged.hash());
  }

  public String formatText() {
    return "revision %d%s".formatted(revision, hash.isEmpty() ? "" : " (%.8s)".formatted(hash));
  }

  @Override
  public void encode(Encoder out) {
    out.writeBoolean(isCommitted).writeLong(revision).writeString(hash);
  }

  static ConfigVersion decode(Decoder in) {
    return new ConfigVersion(in.readBoolean(), in.readLong(), in.readString());
  }
}
