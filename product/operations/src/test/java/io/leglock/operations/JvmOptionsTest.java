package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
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
    JvmOptions.applyOverrides(arguments, List.of(heapOption, "-version"));
    arguments.add(0, Path.of(System.getProperty("java.home"), "bin", "java").toString());

    Process process = new ProcessBuilder(arguments).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  void keepsTheDefaultSizesForALargerHeap() {
    List<String> options = JvmOptions.listOptions("run");
    JvmOptions.applyOverrides(options, List.of("-Xmx4g"));
    assertThat(options).containsAll(JvmOptions.listOptions("run")).endsWith("-Xmx4g");
  }
}
