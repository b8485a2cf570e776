package io.leglock.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.raft.RaftFuzzer;
import io.leglock.storage.log.SegmentFuzzer;
import io.leglock.transport.FrameFuzzer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs Jazzer on each target: briefly from a fixed seed, or for {@code fuzz.seconds} if set. */
class DecoderFuzzTest {
  @Execution(ExecutionMode.CONCURRENT)
  @ParameterizedTest
  @ValueSource(
      classes = {
        FrameFuzzer.class,
        MessageFuzzer.class,
        SegmentFuzzer.class,
        RaftFuzzer.class,
        LedgerFuzzer.class,
        ShardEntryFuzzer.class
      })
  void findsNoFailure(Class<?> target) throws IOException, InterruptedException {
    Path outputDirectory = Path.of("target", target.getSimpleName());
    Path corpusDirectory = Files.createDirectories(outputDirectory.resolve("corpus"));
    Path logFile = outputDirectory.resolve("jazzer.log");
    Integer seconds = Integer.getInteger("fuzz.seconds");
    Process jazzer =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                "com.code_intelligence.jazzer.Jazzer",
                "--target_class=" + target.getName(),
                "--instrumentation_includes=io.leglock.**",
                "--custom_hook_includes=io.leglock.**",
                "--reproducer_path=" + outputDirectory,
                "-artifact_prefix=" + outputDirectory + "/",
                "-timeout=60",
                "-use_value_profile=1",
                seconds == null ? "-seed=1" : "-seed=0",
                seconds == null ? "-runs=20000" : "-max_total_time=" + seconds,
                corpusDirectory.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    int exitCode = jazzer.waitFor();

    List<String> lines = Files.readAllLines(logFile, StandardCharsets.ISO_8859_1);
    String logEnd = String.join("\n", lines.subList(Math.max(0, lines.size() - 40), lines.size()));
    assertThat(exitCode).as(logEnd).isZero();
    assertThat(logEnd).containsPattern("Done \\d+ runs");
  }
}
