package io.leglock.simulation.fault;

import io.leglock.simulation.cluster.NodeProcess;
import io.leglock.simulation.runtime.DiskFiles;
import io.leglock.simulation.runtime.SeededRandom;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** The ways in which a disk loses synced data of one file. */
enum FileDamage {
  BIT_FLIP,
  ZEROED_RANGE,
  TRUNCATION,
  DELETION,
  OLD_COPY;

  /** The others change a file's inode or size, which a running process has already read. */
  static final List<FileDamage> IN_PLACE_KINDS = List.of(BIT_FLIP, ZEROED_RANGE);

  /** A backup may be of an earlier log, whose segments have the same names and valid checksums. */
  static final List<FileDamage> LOG_KINDS = List.of(BIT_FLIP, ZEROED_RANGE, TRUNCATION, DELETION);

  private static final int MAX_ZEROED_BYTES = 512;

  /** Damages {@code file} of {@code node}, from {@code offset} where this kind has one. */
  void applyTo(NodeProcess node, Path file, int offset, SeededRandom random) {
    byte[] bytes = DiskFiles.readFile(file);
    switch (this) {
      case BIT_FLIP -> {
        bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        DiskFiles.overwriteFile(file, bytes);
      }
      case ZEROED_RANGE -> {
        int endOffset = Math.min(bytes.length, offset + random.nextInt(1, MAX_ZEROED_BYTES));
        Arrays.fill(bytes, offset, endOffset, (byte) 0);
        DiskFiles.overwriteFile(file, bytes);
      }
      case TRUNCATION -> DiskFiles.overwriteFile(file, Arrays.copyOf(bytes, offset));
      case DELETION -> DiskFiles.deleteFile(file);
      case OLD_COPY -> {
        Path copy = node.getBackup().getRoot().resolve(file.toString());
        DiskFiles.overwriteFile(file, Files.exists(copy) ? DiskFiles.readFile(copy) : new byte[0]);
      }
    }
  }
}
