package io.leglock.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** The files in {@code src/test/resources/formats}. A released fixture never changes. */
public final class Fixtures {
  private static final Path DIRECTORY = Path.of("src/test/resources/formats");
  private static final int BYTES_PER_LINE = 32;

  private Fixtures() {}

  public static String readText(String fileName) throws IOException {
    return Files.readString(DIRECTORY.resolve(fileName));
  }

  /** Returns the bytes of {@code formatName.hex}. */
  public static byte[] readBytes(String formatName) throws IOException {
    byte[] bytes = new byte[0];
    for (String line : readText(formatName + ".hex").lines().toList()) {
      int offset = Integer.parseInt(line.substring(0, line.indexOf(' ')), 16);
      byte[] part = HexFormat.of().parseHex(line.substring(line.indexOf(' ') + 1));
      bytes = Arrays.copyOf(bytes, offset + part.length);
      System.arraycopy(part, 0, bytes, offset, part.length);
    }
    return bytes;
  }

  /** Returns the fields, separated by {@code " | "}, of each line that is not a comment. */
  static List<List<String>> readTable(String fileName) throws IOException {
    return readText(fileName)
        .lines()
        .filter(line -> !line.startsWith("#"))
        .map(line -> List.of(line.split(" \\| ", -1)))
        .toList();
  }

  /** Compares {@code bytes} with {@code formatName.hex}, which omits inner lines of zeros. */
  public static void assertBytes(String formatName, byte[] bytes) throws IOException {
    StringBuilder dump = new StringBuilder();
    for (int offset = 0; offset < bytes.length; offset += BYTES_PER_LINE) {
      int endOffset = Math.min(bytes.length, offset + BYTES_PER_LINE);
      String hex = HexFormat.of().formatHex(bytes, offset, endOffset);
      if (endOffset == bytes.length || !hex.matches("0+")) {
        dump.append("%06x %s\n".formatted(offset, hex));
      }
    }
    assertText(formatName + ".hex", dump.toString());
  }

  public static void assertText(String fileName, String text) throws IOException {
    assertThat(text)
        .as("%s: a changed format needs a new version, and a reader for the old one", fileName)
        .isEqualTo(readText(fileName));
  }
}
