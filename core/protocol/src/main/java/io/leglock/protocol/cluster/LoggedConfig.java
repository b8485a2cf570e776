package io.leglock.protocol.cluster;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * The config revision that a shard has logged.
 *
 * @param hash covers that revision and all earlier ones
 * @param clusterVersion the newest formats that the shard's later entries may write, or 0
 */
public record LoggedConfig(long revision, String hash, int clusterVersion) implements Encodable {
  /** That of a shard which has logged no revision. */
  public static final LoggedConfig NONE = new LoggedConfig(0, "", 0);

  @Override
  public void encode(Encoder out) {
    out.writeLong(revision).writeString(hash).writeInt(clusterVersion);
  }

  public static LoggedConfig decode(Decoder in) {
    return new LoggedConfig(in.readLong(), in.readString(), in.readInt());
  }
}
