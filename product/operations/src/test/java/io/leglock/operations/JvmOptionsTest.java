package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.runtime.config.ProcessConfig;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmOptionsTest {
  @ParameterizedTest
  @CsvSource({"coordinator,-Xmx96m", "gateway,-Xmx96M", "venue,-Xmx98304k", "run,-Xmx100663296"})
  void startsAJvmWithAHeapBelowTheDefaultInitialSize(String command, String heapOption)
      throws Exception {
    List<String> arguments = JvmOptions.listOptions(command);
    JvmOverrides.applyOverrides(arguments, List.of(heapOption));
    assertJvmStarts(arguments);
  }

  @ParameterizedTest
  @CsvSource({
    "C0,127.0.0.1,2,true",
    "C0,127.0.0.1,4,true",
    "V00,127.0.0.1,4,true",
    "C0,127.0.0.1,5,false",
    "C0,192.0.2.1,4,false"
  })
  void addsCompilerOptionsOnlyForALoopbackClusterOnFewCores(
      String name, String host, int coreCount, boolean expected) throws Exception {
    ProcessConfig process = new ProcessConfig(name, host, 1, 2, 0, null, false, null, null);
    List<String> options =
        JvmOptions.listLocalClusterOptions(process, coreCount, /* isClusterRunning= */ false);
    assertThat(options.size() > JvmOptions.listProcessOptions(process).size()).isEqualTo(expected);
    assertJvmStarts(options);
  }

  @Test
  void nodeThatJoinsARunningLoopbackClusterHasOneC2Thread() {
    ProcessConfig node = new ProcessConfig("C0", "127.0.0.1", 1, 2, 0, null, false, null, null);
    assertThat(JvmOptions.listLocalClusterOptions(node, 32, /* isClusterRunning= */ true))
        .filteredOn(option -> option.contains("CICompilerCount"))
        .containsExactly("-XX:CICompilerCount=2");
  }

  private static void assertJvmStarts(List<String> options) throws Exception {
    List<String> arguments = new ArrayList<>(options);
    arguments.add("-version");
    arguments.add(0, Path.of(System.getProperty("java.home"), "bin", "java").toString());

    Process process = new ProcessBuilder(arguments).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false,-XX:+UseSerialGC", "true,-XX:+UseParallelGC"})
  void selectsAVenuesOptionsByHighLoadAndNotBySimulatedDemand(boolean highLoad, String expected) {
    Map<String, Object> settings =
        Map.of("highLoad", highLoad, "books", Map.of("expectedLegsPerSecond", 200_000));
    ProcessConfig venue =
        new ProcessConfig("V00", "127.0.0.1", 1, 2, 0, null, false, null, settings);
    assertThat(JvmOptions.listProcessOptions(venue)).contains(expected);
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
