package io.leglock.storage.log;

import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileLabel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;

/** Upgrades a log from format version 1. It can be interrupted and repeated. */
public final class LogMigration {
  private LogMigration() {}

  /** Gives {@code label} to each segment that has none, by one write within its first sector. */
  public static void labelSegments(Path directory, FileLabel label) throws IOException {
    SegmentDirectory segments = new SegmentDirectory(directory, label);
    for (long segment : segments.listSegments()) {
      // A labelled header is written again, because after a failed sync it is only in the page
      // cache.
      if (segments.isUnlabelled(segment)
          || segments.findSalt(segment).equals(OptionalLong.of(SegmentFormat.NO_SALT))) {
        Files.write(
            segments.getPath(segment),
            segments.encodeHeader(segment, SegmentFormat.NO_SALT),
            StandardOpenOption.WRITE);
      }
      DurableFiles.syncPath(segments.getPath(segment));
    }
  }
}
