package io.leglock.harness.benchmark;

import io.leglock.runtime.ServerRunner;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Runs {@code leglock} commands in child JVMs. */
record CliLauncher(Class<?> mainClass) {
  ProcessBuilder createBuilder(List<String> jvmOptions, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.add("-D" + ServerRunner.OWNER_PID_PROPERTY + "=" + ProcessHandle.current().pid());
    Collections.addAll(command, "-cp", System.getProperty("java.class.path"), mainClass.getName());
    Collections.addAll(command, arguments);
    return new ProcessBuilder(command);
  }
}
