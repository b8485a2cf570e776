package io.leglock.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AtomicFilesTest {
  @TempDir private Path root;

  @Test
  void replacesTheTargetOfASymbolicLink() throws IOException {
    Path target = Files.writeString(root.resolve("target"), "old");
    Path link = Files.createSymbolicLink(root.resolve("link"), target.getFileName());

    AtomicFiles.writeText(link, "new");

    assertThat(link).isSymbolicLink();
    assertThat(target).hasContent("new");
  }

  @Test
  void rootKeepsTheOwnerOfASecret() throws IOException {
    assumeThat(System.getProperty("user.name")).isEqualTo("root");
    Path file = Files.writeString(root.resolve("service.token"), "old");
    Files.setAttribute(file, "unix:uid", 12_345);

    AtomicFiles.writeSecret(file, "new");

    assertThat(Files.getAttribute(file, "unix:uid")).isEqualTo(12_345);
  }

  @Test
  void keepsThePermissionsExceptOfASecret() throws IOException {
    Path file = Files.writeString(root.resolve("file"), "old");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));

    AtomicFiles.writeText(file, "new");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-r-----");

    AtomicFiles.writeSecret(file, "secret");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }
}
