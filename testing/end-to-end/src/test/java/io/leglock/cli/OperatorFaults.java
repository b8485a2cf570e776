package io.leglock.cli;

import io.leglock.cli.OperatorModel.DiskState;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** Applies an operator's mistakes and a disk's faults to files, and records them in the model. */
final class OperatorFaults {
  /** Locks and leftovers, which hold no data that a process reads. */
  private static final Pattern UNREAD_PATH = Pattern.compile("lock$|spare$|corrupt-|\\.tmp$");

  private static final Set<String> NOT_HOST_DISK = Set.of("data", "logs", "run", "credentials");

  enum Kind {
    ROLL_BACK_DISK,
    EMPTY_DISK,
    MISPLACE_DISK,
    DELETE_PATH,
    FLIP_BIT,
    SWAP_PATH,
    IMPORT_PATH,
    ROLL_BACK_PATH;

    boolean isWholeDisk() {
      return compareTo(DELETE_PATH) < 0;
    }
  }

  /** A copy of the cluster directory or a backup, made at {@code version} with {@code nodes}. */
  record Copy(Path root, int version, List<String> nodes) {}

  /** Equal faults on disks with equal files choose the same path, by {@code seed}. */
  record Fault(Kind kind, Copy copy, long seed) {}

  /** For each process that may refuse its directory, the action that puts back the right files. */
  final Map<String, Runnable> repairs = new HashMap<>();

  /** The venues whose ledgers a recovery may reject as incomplete. */
  final Set<String> damagedLedgers = new HashSet<>();

  private final OperatorCluster cluster;
  private final OperatorModel model;
  private final Path foreignRoot;
  private final Consumer<String> log;

  OperatorFaults(
      OperatorCluster cluster, OperatorModel model, Path foreignRoot, Consumer<String> log) {
    this.cluster = cluster;
    this.model = model;
    this.foreignRoot = foreignRoot;
    this.log = log;
  }

  void applyFault(String name, Fault fault) throws IOException {
    Path disk = cluster.getDataDirectory(name);
    Path oldDisk = fault.copy().root().resolve("data").resolve(name);
    Path foreignDisk =
        foreignRoot.resolve("data").resolve(name.replaceFirst("^C([3-9]|\\d\\d)", "C0"));
    Random random = new Random(fault.seed());
    switch (fault.kind()) {
      case ROLL_BACK_DISK -> {
        replaceAndLog(oldDisk, disk);
        int version = Files.exists(oldDisk) ? fault.copy().version() : 0;
        recordLoss(name, new DiskState(version, version));
      }
      case EMPTY_DISK -> emptyDisk(name);
      case MISPLACE_DISK -> {
        List<Path> sources = new ArrayList<>(listChildren(oldDisk.getParent()));
        sources.set(Math.max(0, sources.indexOf(oldDisk)), foreignDisk);
        saveForRepair(name, disk);
        replaceAndLog(choose(random, sources), disk);
      }
      default -> damagePath(name, fault.kind(), random, oldDisk, foreignDisk);
    }
  }

  void emptyDisk(String name) {
    log.accept("  delete " + formatPath(cluster.getDataDirectory(name)));
    IoUtil.delete(cluster.getDataDirectory(name).toFile(), false);
    recordLoss(name, new DiskState(0, 0));
  }

  /** Puts back the config files beside {@code data}, as a restore of the whole host does. */
  void rollBackHost(Copy copy) throws IOException {
    log.accept("  replace the host's config files by those of " + formatPath(copy.root()));
    for (Path path : listChildren(cluster.root)) {
      if (!NOT_HOST_DISK.contains(path.getFileName().toString())) {
        replacePath(copy.root().resolve(path.getFileName()), path);
      }
    }
    recordLoss(OperatorModel.HOST_DISK, new DiskState(copy.version(), copy.version()));
  }

  private void damagePath(String name, Kind kind, Random random, Path oldDisk, Path foreignDisk)
      throws IOException {
    Path disk = cluster.getDataDirectory(name);
    Path path = choosePath(random, disk, kind == Kind.FLIP_BIT);
    Path relativePath = disk.relativize(path);
    if (relativePath.startsWith("identity")) {
      saveForRepair(name, path);
    }
    switch (kind) {
      case DELETE_PATH -> {
        log.accept("  delete " + formatPath(path));
        IoUtil.delete(path.toFile(), false);
      }
      case FLIP_BIT -> flipBit(random, path);
      case SWAP_PATH -> replaceAndLog(chooseSimilarPath(random, path, cluster.root), path);
      case IMPORT_PATH -> {
        Path source = foreignDisk.resolve(relativePath);
        replaceAndLog(
            Files.exists(source) ? source : chooseSimilarPath(random, path, foreignRoot), path);
      }
      default -> replaceAndLog(oldDisk.resolve(relativePath), path);
    }
    if (OperatorModel.isNode(name)) {
      // A node records its history in several files, so one path cannot hold all the evidence.
      recordLoss(name, new DiskState(0, model.version));
    } else if (relativePath.startsWith("ledger")) {
      recordLoss(name, new DiskState(0, 0));
    }
  }

  private void recordLoss(String disk, DiskState state) {
    model.disks.put(disk, state);
    if (OperatorModel.isVenue(disk)) {
      damagedLedgers.add(disk);
    }
  }

  private void saveForRepair(String name, Path path) {
    Path saved = cluster.root.resolveSibling("saved-" + name);
    replacePath(path, saved);
    repairs.put(name, () -> replacePath(saved, path));
  }

  void flipBit(Random random, Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int usedLength = bytes.length;
    while (usedLength > 1 && bytes[usedLength - 1] == 0) {
      usedLength--;
    }
    int bitIndex = (int) (random.nextDouble() * usedLength * Byte.SIZE);
    log.accept(
        "  flip bit %d of byte %d of %s".formatted(bitIndex % 8, bitIndex / 8, formatPath(file)));
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.seek(bitIndex / 8);
      output.write(bytes[bitIndex / 8] ^ (1 << (bitIndex % 8)));
    }
  }

  /** Gives each type of path the same probability, however many paths it has. */
  static Path choosePath(Random random, Path directory, boolean needsContent) throws IOException {
    List<Path> paths =
        listPaths(directory).stream()
            .filter(
                path -> !needsContent || (Files.isRegularFile(path) && path.toFile().length() > 0))
            .toList();
    String type =
        choose(random, paths.stream().map(OperatorFaults::getType).distinct().sorted().toList());
    return choose(random, paths.stream().filter(path -> getType(path).equals(type)).toList());
  }

  /** Returns another path of the same type in {@code root}, or {@code path} if there is none. */
  private static Path chooseSimilarPath(Random random, Path path, Path root) throws IOException {
    List<Path> paths =
        listPaths(root.resolve("data")).stream()
            .filter(other -> !other.equals(path) && getType(other).equals(getType(path)))
            .toList();
    return paths.isEmpty() ? path : choose(random, paths);
  }

  /** Returns the file name without its numbers, dates and hashes. */
  private static String getType(Path path) {
    return path.getFileName().toString().replaceAll("[0-9a-f]{64}|[-.0-9]", "")
        + (Files.isDirectory(path) ? "/" : "");
  }

  /** Uses {@code File}, which tolerates a running process that deletes a path meanwhile. */
  private static List<Path> listPaths(Path directory) {
    List<Path> paths = new ArrayList<>();
    for (Path child : listChildren(directory)) {
      if (!UNREAD_PATH.matcher(child.getFileName().toString()).find()) {
        paths.add(child);
        paths.addAll(listPaths(child));
      }
    }
    return paths;
  }

  private static List<Path> listChildren(Path directory) {
    String[] names = directory.toFile().list();
    return names == null ? List.of() : Stream.of(names).sorted().map(directory::resolve).toList();
  }

  /** Draws one number whatever the size of {@code options}, so that later draws stay the same. */
  static <T> T choose(Random random, List<T> options) {
    return options.get((int) (random.nextDouble() * options.size()));
  }

  private void replaceAndLog(Path source, Path target) {
    if (!source.equals(target)) {
      log.accept(
          "  replace %s by %s%s"
              .formatted(
                  formatPath(target), formatPath(source), Files.exists(source) ? "" : " (absent)"));
      replacePath(source, target);
    }
  }

  /** Deletes {@code target}, and copies the file or directory {@code source} there if it exists. */
  static void replacePath(Path source, Path target) {
    IoUtil.delete(target.toFile(), false);
    if (Files.exists(source)) {
      try {
        Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      listChildren(source)
          .forEach(child -> replacePath(child, target.resolve(child.getFileName())));
    }
  }

  private Path formatPath(Path path) {
    return cluster.root.getParent().relativize(path);
  }
}
