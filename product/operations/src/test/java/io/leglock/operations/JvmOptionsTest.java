package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmOptionsTest {
  @ParameterizedTest
  @CsvSource({"coordinator,-Xmx96m", "gateway,-Xmx96M", "venue,-Xmx98304k", "run,-Xmx100663296"})
  void startsAJvmWithAHeapBelowTheDefaultInitialSize(String command, String heapOption)
      throws Exception {
    List<String> arguments = JvmOptions.listOptions(command);
    JvmOverrides.applyOverrides(arguments, List.of(heapOption, "-version"));
    arguments.add(0, Path.of(System.getProperty("java.home"), "bin", "java").toString());

    Process process = new ProcessBuilder(arguments).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  void keepsTheDefaultSizesForALargerHeap() {
    List<String> options = JvmOptions.listOptions("run");
    JvmOverrides.applyOverrides(options, List.of("-Xmx4g"));
    assertThat(options).containsAll(JvmOptions.listOptions("run")).endsWith("-Xmx4g");
  }

  @ParameterizedTest
  @CsvSource({"1536,-Xms256m -Xmx768m -Xmn128m", "8192,-Xms1g -Xmx3g -Xmn512m"})
  void limitsTheHeapToHalfOfTheMemory(long memoryMib, String expected) {
    List<String> options = new ArrayList<>(List.of("-Xms1g", "-Xmx3g", "-Xmn512m"));
    JvmOverrides.fitHeap(options, memoryMib << 20);
    assertThat(String.join(" ", options)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "-Xmx8g,-XX:+UseG1GC -Xms1g -XX:+AlwaysPreTouch",
    "-Xms4g,-XX:+UseG1GC -XX:+AlwaysPreTouch",
    "-XX:MaxRAMPercentage=70,-XX:+UseG1GC -XX:+AlwaysPreTouch",
    "-XX:+UseZGC,-Xms1g -Xmx3g -XX:+AlwaysPreTouch",
    "-XX:-AlwaysPreTouch,-XX:+UseG1GC -Xms1g -Xmx3g"
  })
  void removesDefaultsThatWouldOverrideTheEnvironment(String override, String expected) {
    List<String> options =
        new ArrayList<>(List.of("-XX:+UseG1GC", "-Xms1g", "-Xmx3g", "-XX:+AlwaysPreTouch"));
    JvmOverrides.removeConflicts(options, List.of(override));
    assertThat(String.join(" ", options)).isEqualTo(expected);
  }
}
