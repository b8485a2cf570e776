package io.leglock.runtime;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.monitor.LockHistory;
import io.leglock.storage.archive.ArchiveMigration;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.log.LogMigration;
import io.leglock.storage.log.RetainedLog;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Labels every file of a data directory that an earlier release wrote, on the evidence of its
 * identity file. It can be interrupted and repeated. Afterwards a file without a label is damage.
 */
final class DataMigration {
  private DataMigration() {}

  static void labelFiles(Path dataPath, ClusterConfig config, String name) throws IOException {
    FileLabel clusterLabel = FileLabel.ofCluster(config.clusterId());
    for (Path entry : DurableFiles.listEntries(dataPath)) {
      String fileName = String.valueOf(entry.getFileName());
      FileLabel label = clusterLabel.resolve(name).resolve(fileName);
      if (fileName.equals(ServerContext.ARCHIVE_DIRECTORY)) {
        ArchiveMigration.labelFiles(entry, clusterLabel, config.shards().size());
      } else if (fileName.equals(LockHistory.FILE_NAME)) {
        LockHistory.labelFile(entry, label);
      } else if (fileName.equals(ServerContext.LEDGER_DIRECTORY)) {
        new RetainedLog(entry, label, /* acceptsUnlabelled= */ true).labelMarkers();
        LogMigration.labelSegments(entry, label);
      } else if (fileName.matches("log-\\d+|config-log")) {
        LogMigration.labelSegments(entry, label);
      }
    }
  }
}
