package io.leglock.storage.archive;

import static io.leglock.storage.archive.DeletedFiles.STEP_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletedFilesTest {
  @TempDir Path directory;

  @Test
  void removesTheNamesAtOnceAndTheBytesInSteps() throws IOException {
    Path small = Files.write(directory.resolve("small"), new byte[10]);
    Path large = Files.write(directory.resolve("large"), new byte[2 * STEP_BYTES]);
    try (DeletedFiles files = new DeletedFiles();
        FileChannel observer = FileChannel.open(large)) {
      files.deleteFile(small);
      files.deleteFile(large);
      assertThat(directory).isEmptyDirectory();

      files.freeStep();
      assertThat(observer.size()).isEqualTo(STEP_BYTES + 10);
      files.freeStep();
      assertThat(observer.size()).isEqualTo(10);
      assertThat(files.isEmpty()).isFalse();
      files.freeStep();
      assertThat(files.isEmpty()).isTrue();
    }
  }

  @Test
  void keepsABoundedNumberOfFilesOpen() throws IOException {
    int stepCount = 0;
    try (DeletedFiles files = new DeletedFiles()) {
      byte[] content = new byte[STEP_BYTES / DeletedFiles.MAX_FILE_COUNT];
      for (int index = 0; index < 2 * DeletedFiles.MAX_FILE_COUNT; index++) {
        files.deleteFile(Files.write(directory.resolve("file"), content));
      }
      for (; !files.isEmpty(); stepCount++) {
        files.freeStep();
      }
    }
    assertThat(stepCount).isOne();
  }

  @Test
  void keepsAHardLinkedBackupWhole() throws IOException {
    Path file = Files.write(directory.resolve("file"), new byte[2 * STEP_BYTES]);
    Path backup = Files.createLink(directory.resolve("backup"), file);
    try (DeletedFiles files = new DeletedFiles()) {
      files.deleteFile(file);
      files.freeStep();
    }
    assertThat(file).doesNotExist();
    assertThat(backup).hasSize(2 * STEP_BYTES);
  }
}
