package io.leglock.storage.log;

import java.nio.file.Path;

/** Log or archive data that had been synced no longer matches its checksum, or is missing. */
public final class CorruptLogException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String file;
  private final boolean isMisplaced;

  public CorruptLogException(String file, long offset, String problem) {
    this(file, "is corrupt at offset " + offset + ": " + problem, /* isMisplaced= */ false);
  }

  CorruptLogException(String file, String problem, boolean isMisplaced) {
    super(file + " " + problem);
    this.file = file;
    this.isMisplaced = isMisplaced;
  }

  /** Reports that every segment of the log in {@code directory} belongs to an abandoned history. */
  public static CorruptLogException ofOutdatedLog(Path directory) {
    return new CorruptLogException(
        directory.resolve("*.log").toString(), "predates a recovery", /* isMisplaced= */ true);
  }

  /** Returns whether the file is intact, but does not have the expected label. */
  public boolean isMisplaced() {
    return isMisplaced;
  }

  public String getFile() {
    return file;
  }
}
