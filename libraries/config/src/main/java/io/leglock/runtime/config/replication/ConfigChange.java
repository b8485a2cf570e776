package io.leglock.runtime.config.replication;

import io.leglock.protocol.codec.Sha256;
import java.nio.charset.StandardCharsets;

/**
 * Who created a revision, when, and what it changed.
 *
 * @param hash see {@link ConfigVersion}
 * @param author the name of an admin token, or {@link #FILE_AUTHOR}
 * @param time ISO 8601, by the clock of the config log's leader
 */
public record ConfigChange(
    long revision, String hash, String author, String time, String description) {
  /**
   * The author of the first revision, and of edited start-up settings. No token name has
   * parentheses.
   */
  public static final String FILE_AUTHOR = "(cluster.yaml)";

  public static String computeHash(String previousHash, String content) {
    return Sha256.computeHex((previousHash + "\n" + content).getBytes(StandardCharsets.UTF_8));
  }

  /** A description can quote a limit. */
  ConfigChange withoutDetails() {
    return new ConfigChange(revision, hash, author.equals(FILE_AUTHOR) ? author : "", time, "");
  }

  /** No field has a control character. */
  public String formatLine() {
    return String.join("\t", Long.toString(revision), hash, author, time, description) + "\n";
  }

  int countBytes() {
    return formatLine().getBytes(StandardCharsets.UTF_8).length;
  }

  static ConfigChange parseLine(String line) {
    String[] fields = line.split("\t", -1);
    if (fields.length != 5) {
      throw new IllegalArgumentException(
          "a line of the config history has " + fields.length + " fields: expected 5");
    }
    return new ConfigChange(Long.parseLong(fields[0]), fields[1], fields[2], fields[3], fields[4]);
  }
}
