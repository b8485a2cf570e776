package io.leglock.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Damages files as a failing disk does. */
public final class FileDamage {
  private FileDamage() {}

  public static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }

  public static void truncateFile(Path file, int byteCount) throws IOException {
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), byteCount));
  }
}
