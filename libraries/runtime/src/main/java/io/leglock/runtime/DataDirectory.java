package io.leglock.runtime;

import io.leglock.runtime.config.AtomicFiles;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.FixedSettings;
import io.leglock.runtime.config.MarketDirectory;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.Quarantine;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The exclusively locked data directory of one process. Its identity file records whose data it
 * holds, and the settings under which that data has its meaning.
 */
final class DataDirectory implements AutoCloseable {
  /** Also covers {@code GroupId.computeHash}: under another hash, a stored ID would run again. */
  private static final int FORMAT_VERSION = 5;

  /**
   * From this version, opening only raises the number, so that earlier releases refuse the data.
   */
  private static final int LABELLED_VERSION = 3;

  /** The version whose files have no labels. Opening upgrades it. */
  private static final int UNLABELLED_VERSION = 2;

  /** The identity's first line during that upgrade, so that earlier releases refuse the data. */
  private static final String UPGRADE_LINE = "upgradingTo=" + LABELLED_VERSION;

  private static final List<Integer> KNOWN_VERSIONS =
      IntStream.rangeClosed(UNLABELLED_VERSION, FORMAT_VERSION).boxed().toList();

  private static final long LOCK_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final Path path;
  private final FileChannel lockChannel;

  private DataDirectory(Path path) throws IOException {
    this.path = path;
    lockChannel =
        DurableFiles.openPrivateFile(
            path.resolve(DurableFiles.LOCK_FILE),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
  }

  /** Opens or creates the directory. It refuses data of another process, cluster or layout. */
  static DataDirectory open(Path path, ClusterConfig config, String name) throws IOException {
    DurableFiles.createPrivateDirectories(path);
    DataDirectory directory = new DataDirectory(path);
    try {
      directory.acquireLock();
      int storedVersion = directory.verifyIdentity(config, name);
      restrictToOwner(path.toRealPath());
      if (storedVersion == UNLABELLED_VERSION) {
        List<String> identity = formatIdentity(UNLABELLED_VERSION, config, name);
        identity.add(0, UPGRADE_LINE);
        directory.storeIdentity(formatText(identity));
        DataMigration.labelFiles(path, config, name);
      }
      directory.storeIdentity(formatText(formatIdentity(FORMAT_VERSION, config, name)));
      return directory;
    } catch (IOException | RuntimeException e) {
      directory.close();
      throw e;
    }
  }

  Path getPath() {
    return path;
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  /** Removes the access of other users that an earlier release or a restored backup left. */
  private static void restrictToOwner(Path path) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
    if (permissions.retainAll(PosixFilePermissions.fromString("rwx------"))) {
      Files.setPosixFilePermissions(path, permissions);
    }
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      try (Stream<Path> entries = Files.list(path)) {
        for (Path child : entries.filter(entry -> !entry.endsWith("lost+found")).toList()) {
          restrictToOwner(child);
        }
      }
    }
  }

  /** Waits briefly, because a killed predecessor holds the lock until its memory is released. */
  private void acquireLock() throws IOException {
    long startNs = System.nanoTime();
    while (lockChannel.tryLock() == null) {
      if (System.nanoTime() - startNs > LOCK_TIMEOUT_NS) {
        throw new IOException("dataDirectory " + path + " is in use by another process");
      }
      LockSupport.parkNanos(LOCK_TIMEOUT_NS / 100);
    }
  }

  /** Returns the format version of the stored data. */
  private int verifyIdentity(ClusterConfig config, String name) throws IOException {
    Path file = path.resolve(DurableFiles.IDENTITY_FILE);
    String text = readIdentityText();
    List<String> stored = new ArrayList<>(text.lines().toList());
    String checksum = stored.isEmpty() ? "" : stored.remove(stored.size() - 1);
    if (checksum.equals(formatChecksum(stored))) {
      stored.remove(UPGRADE_LINE);
      int version =
          KNOWN_VERSIONS.stream()
              .filter(known -> stored.contains("formatVersion=" + known))
              .findFirst()
              .orElse(FORMAT_VERSION);
      requireEqual(stored, formatIdentity(version, config, name));
      return version;
    }
    if (!Files.exists(file) && listDataEntries().isEmpty()) {
      return FORMAT_VERSION;
    }
    for (int version : KNOWN_VERSIONS) {
      // Another identity differs in a field and in the checksum.
      List<String> expected = formatIdentity(version, config, name);
      if (text.contains(formatChecksum(expected))
          || differsInOneCharacter(text, formatText(expected))) {
        return version;
      }
    }
    // The earlier version is right for any data, because the upgrade changes no existing label.
    throw new IllegalArgumentException(
        "dataDirectory %s %s. If it holds this process's data, write these lines to %s: %s"
            .formatted(
                path,
                Files.exists(file)
                    ? "has an identity file that does not match its checksum"
                    : "is not empty and has no identity file",
                file,
                formatText(formatIdentity(UNLABELLED_VERSION, config, name))
                    .strip()
                    .replace('\n', ' ')));
  }

  private void requireEqual(List<String> stored, List<String> expected) {
    int index = Arrays.mismatch(stored.toArray(), expected.toArray());
    if (index >= 0) {
      throw new IllegalArgumentException(
          "dataDirectory %s was created with %s, but this process has %s"
              .formatted(path, stored.get(index), expected.get(index)));
    }
  }

  private void storeIdentity(String text) throws IOException {
    if (!text.equals(readIdentityText())) {
      AtomicFiles.writeSecret(path.resolve(DurableFiles.IDENTITY_FILE), text);
    }
  }

  private String readIdentityText() throws IOException {
    Path file = path.resolve(DurableFiles.IDENTITY_FILE);
    return Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
  }

  private static String formatText(List<String> lines) {
    return String.join("\n", lines) + "\n" + formatChecksum(lines) + "\n";
  }

  private static String formatChecksum(List<String> lines) {
    return FixedSettings.formatChecksum("checksum", lines);
  }

  private static boolean differsInOneCharacter(String text, String expected) {
    int index = Arrays.mismatch(text.toCharArray(), expected.toCharArray());
    return text.length() == expected.length() && text.endsWith(expected.substring(index + 1));
  }

  private List<Path> listDataEntries() throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      return entries.filter(entry -> isData(entry.getFileName().toString())).toList();
    }
  }

  private static boolean isData(String fileName) {
    return !fileName.startsWith(".")
        && !fileName.startsWith(Quarantine.DIRECTORY_PREFIX)
        && !fileName.equals(DurableFiles.IDENTITY_FILE)
        && !fileName.equals(MarketDirectory.NAME)
        && !fileName.equals("lost+found");
  }

  private static List<String> formatIdentity(int version, ClusterConfig config, String name) {
    List<String> lines = new ArrayList<>(List.of("formatVersion=" + version, "name=" + name));
    lines.addAll(FixedSettings.formatImmutableSettings(config));
    return lines;
  }
}
