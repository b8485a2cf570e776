package io.leglock.operations.recovery;

import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.client.HistoryPath;
import io.leglock.protocol.message.client.ShardControls;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** A stored backup of any format version. docs/storage.md has the formats. */
public interface Backup {
  /**
   * What a backup has of a shard besides its outcomes.
   *
   * @param endSequence follows those outcomes, and the sequence numbers that are known to have none
   * @param history the entries that produced {@code controls}
   */
  record Summary(ShardControls controls, long endSequence, HistoryPath history) {}

  /** Throws unless {@code directory} has a whole backup of the cluster. It reads every file. */
  static Backup openVerified(Path directory, String clusterId, int shardCount) {
    if (GzipBackup.isStoredIn(directory)) {
      return GzipBackup.openVerified(directory, clusterId, shardCount);
    }
    BackupChain chain = BackupChain.open(directory);
    chain.requireCluster(clusterId);
    chain.verifyFiles();
    return chain;
  }

  /** Returns the directory that has the config and the markets, if the backup has them. */
  Path getConfigDirectory();

  /** Passes on the outcomes of {@code shard} in feed order. Several shards can be read at once. */
  Summary readShard(int shard, Consumer<List<FinalGroup>> pageConsumer);
}
