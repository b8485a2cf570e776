package io.leglock.operations;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The release from which a process starts.
 *
 * @param home the directory that contains {@code lib}, or null if the classes are elsewhere
 */
public record Installation(@Nullable Path home, List<Path> classPath) {
  /** The installation of this JVM. */
  public static final Installation CURRENT = detectCurrent();

  private static final String COMMAND_MAIN_CLASS = "io.leglock.cli.LeglockCommand";

  /** Returns the distribution that is unpacked in {@code directory}. */
  public static Installation ofDirectory(Path directory) {
    Path home = directory.toAbsolutePath().normalize();
    if (!Files.isDirectory(home.resolve("lib"))) {
      throw new IllegalArgumentException(
          "the installation " + directory + " has no lib: expected an unpacked distribution");
    }
    return new Installation(home, List.of(home.resolve("lib/*"), home.resolve("lib/testing/*")));
  }

  private static Installation detectCurrent() {
    String home = System.getProperty("leglock.home");
    return new Installation(
        home == null ? null : Path.of(home),
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toAbsolutePath())
            .toList());
  }

  /** Runs {@code leglock} with {@code arguments}, and throws with its output if it fails. */
  public void runCommand(String... arguments) throws IOException, InterruptedException {
    List<String> command = createJavaCommand(JvmOptions.listOptions(arguments[0]));
    command.addAll(List.of("-cp", formatClassPath(false), COMMAND_MAIN_CLASS));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().remove("LEGLOCK_TOKEN");
    Process process = builder.start();
    String output = process.inputReader().lines().collect(Collectors.joining("\n"));
    if (process.waitFor() != 0) {
      throw new ClusterException(
          "`leglock %s` exited with code %d: %s"
              .formatted(String.join(" ", arguments), process.exitValue(), output));
    }
  }

  /** Replaces the class archive in {@code options}, which is valid only for {@link #CURRENT}. */
  List<String> createJavaCommand(List<String> options) {
    List<String> command = new ArrayList<>(options);
    if (!equals(CURRENT)) {
      command.removeAll(CURRENT.listArchiveOptions());
      command.addAll(0, listArchiveOptions());
    }
    command.add(0, Path.of(System.getProperty("java.home"), "bin", "java").toString());
    return command;
  }

  /** Only a venue gets the JAR files in lib/testing. */
  String formatClassPath(boolean isVenue) {
    return classPath.stream()
        .filter(entry -> isVenue || !entry.resolveSibling("").endsWith("lib/testing"))
        .map(Path::toString)
        .collect(Collectors.joining(File.pathSeparator));
  }

  private List<String> listArchiveOptions() {
    return home == null ? List.of() : ClassArchive.listOptions(home);
  }
}
