package io.leglock.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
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
  void rootGivesOnlyNewCredentialsToTheOwnerOfTheOthers() throws IOException {
    assumeThat(System.getProperty("user.name")).isEqualTo("root");
    ClusterDirectory directory = new ClusterDirectory(root);
    Files.setAttribute(root, "unix:uid", 12_345);
    AtomicFiles.writeSecret(directory.getKeyFile("C0"), "first");
    assertThat(Files.getAttribute(directory.getKeyFile("C0"), "unix:uid")).isEqualTo(0);
    Files.setAttribute(directory.getCredentialDirectory("C0").getParent(), "unix:uid", 12_345);

    AtomicFiles.writeSecret(directory.getKeyFile("C3"), "new");
    AtomicFiles.writeSecret(directory.getAdminTokenFile(), "new");

    for (Path path : List.of(directory.getKeyFile("C3"), directory.getCredentialDirectory("C3"))) {
      assertThat(Files.getAttribute(path, "unix:uid")).isEqualTo(12_345);
    }
    assertThat(Files.getAttribute(directory.getAdminTokenFile(), "unix:uid")).isEqualTo(0);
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
