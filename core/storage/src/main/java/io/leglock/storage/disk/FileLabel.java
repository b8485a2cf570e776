package io.leglock.storage.disk;

import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * Says what a file belongs to: a cluster, then a process and its log, or a shard and its date. Each
 * file stores its label or the label's hash. Each reader derives the expected label from the config
 * and the path, and treats another one as damage.
 */
public record FileLabel(String text) {
  /** For the files of no cluster: those of a warm-up, a benchmark or a test. */
  public static final FileLabel NO_CLUSTER = new FileLabel("none");

  public static FileLabel ofCluster(String clusterId) {
    return new FileLabel(clusterId);
  }

  public FileLabel resolve(String name) {
    return new FileLabel(text + "/" + name);
  }

  public long computeHash() {
    UUID digest = UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }

  @Override
  public String toString() {
    return text;
  }
}
