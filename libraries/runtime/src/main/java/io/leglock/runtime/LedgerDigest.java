package io.leglock.runtime;

import io.leglock.protocol.codec.Sha256;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The SHA-256 hash by which a recovery compares a copy with a stopped venue's own ledger. */
public final class LedgerDigest {
  /** The route of a {@link LedgerDigestServer}. */
  public static final String PATH = "/ledger-digest";

  private LedgerDigest() {}

  /** Covers the relative path and the bytes of every file that is not hidden. */
  public static String computeHex(Path ledgerDirectory) throws IOException {
    if (!Files.isDirectory(ledgerDirectory)) {
      throw new IOException(ledgerDirectory + " is not a directory");
    }
    StringBuilder manifest = new StringBuilder();
    try (Stream<Path> paths = Files.walk(ledgerDirectory, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        if (!Files.isHidden(file)) {
          manifest.append(Sha256.computeHex(Files.readAllBytes(file)));
          manifest.append(ledgerDirectory.relativize(file)).append('\n');
        }
      }
    }
    return Sha256.computeHex(manifest.toString().getBytes(StandardCharsets.UTF_8));
  }
}
