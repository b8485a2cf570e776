package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
  private Path home;
  private Path jarFile;
  private Path archiveFile;

  @BeforeEach
  void createInstallation(@TempDir Path directory) throws IOException {
    home = directory.resolve("home");
    jarFile = Files.createFile(Files.createDirectories(home.resolve("lib")).resolve("a.jar"));
    archiveFile = ClassArchive.getArchiveFile(home);
    Files.createDirectories(archiveFile.getParent());
    Files.createFile(archiveFile);
  }

  @Test
  void usesCurrentArchive() {
    assertThat(ClassArchive.listOptions(home)).contains("-XX:SharedArchiveFile=" + archiveFile);
  }

  @Test
  void omitsMissingArchive() throws IOException {
    Files.delete(archiveFile);
    assertThat(ClassArchive.listOptions(home)).isEmpty();
  }

  @Test
  void omitsArchiveAfterJarChanges() throws IOException {
    Files.setLastModifiedTime(jarFile, FileTime.fromMillis(1_000));
    assertThat(ClassArchive.listOptions(home)).isEmpty();
  }

  @Test
  void omitsArchiveAfterHomeMoves() throws IOException {
    assertThat(ClassArchive.listOptions(Files.move(home, home.resolveSibling("moved")))).isEmpty();
  }
}
