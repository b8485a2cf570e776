package io.leglock.harness.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadSamplerTest {
  @TempDir Path directory;

  @Test
  void sumsTheTimesSinceTheFirstSampleAcrossARestart() throws IOException {
    ThreadSampler sampler = new ThreadSampler("C0");
    sampler.sampleThreads(writeThread(10, "S", 500, 100, 1), 0);
    sampler.sampleThreads(writeThread(10, "D", 600, 150, 2), 2);
    sampler.sampleThreads(directory.resolve("ended"), 2);
    sampler.sampleThreads(writeThread(20, "R", 25, 0, 0), 2);

    assertThat(sampler.listTimes())
        .containsExactlyInAnyOrder(
            new ThreadTimes("C0 lane (0)", 1, 0.5, 1, 2),
            new ThreadTimes("C0 lane (0)", 0.25, 0, 0, 0));
  }

  private Path writeThread(int pid, String state, int userTicks, int kernelTicks, int waitSeconds)
      throws IOException {
    Path thread = Files.createDirectories(directory.resolve(pid + "/task/" + pid));
    Files.writeString(
        thread.resolve("stat"),
        "%d (lane (0)) %s 1 1 1 0 -1 4194304 99 0 0 0 %d %d 0 0 20 0\n"
            .formatted(pid, state, userTicks, kernelTicks));
    Files.writeString(thread.resolve("schedstat"), "7 " + waitSeconds * 1_000_000_000L + " 3\n");
    return directory.resolve(Integer.toString(pid));
  }
}
