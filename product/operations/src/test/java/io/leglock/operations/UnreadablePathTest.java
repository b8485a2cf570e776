package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file whose existence cannot be determined is never replaced. A link loop causes the error. */
class UnreadablePathTest {
  @TempDir Path root;

  @Test
  void keepsAnExport() throws IOException {
    Path file = createLinkLoop(root.resolve("export.jsonl"));

    assertThatThrownBy(() -> new ExportFile(file, "cluster").writeFiles(out -> out.write('x')))
        .isInstanceOf(FileSystemException.class);
    assertThat(file).isSymbolicLink();
  }

  @Test
  void keepsTokensAndAuthorities() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    ClusterConfig config =
        Provisioner.provisionHosts(
            directory,
            new ClusterSpec().setVenueCount(1).setTls(true),
            List.of(Host.LOOPBACK),
            7400);
    Path tokenFile = createLinkLoop(directory.getVenueTokenFile("V00"));
    Path caFile = createLinkLoop(directory.getAuthorityFiles().venueCaFile());

    Provisioner.issueMissingCredentials(directory, config);

    assertThat(List.of(tokenFile, caFile)).allMatch(Files::isSymbolicLink);
  }

  private static Path createLinkLoop(Path path) throws IOException {
    Files.deleteIfExists(path);
    return Files.createSymbolicLink(path, path);
  }
}
