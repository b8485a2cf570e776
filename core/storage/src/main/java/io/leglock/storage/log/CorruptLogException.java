package io.leglock.storage.log;

/** Log or archive data that had been synced no longer matches its checksum, or is missing. */
public final class CorruptLogException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String file;

  public CorruptLogException(String file, long offset, String problem) {
    super(file + " is corrupt at offset " + offset + ": " + problem);
    this.file = file;
  }

  public String getFile() {
    return file;
  }
}
