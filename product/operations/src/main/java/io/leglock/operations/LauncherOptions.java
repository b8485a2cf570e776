package io.leglock.operations;

import io.leglock.runtime.config.ClusterDirectory;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/** Prints the JVM options for a {@code leglock} command line, for the launcher script. */
public final class LauncherOptions {
  private LauncherOptions() {}

  public static void main(String[] arguments) {
    // The prefix separates the options from whatever this JVM itself logs to stdout.
    StringBuilder lines = new StringBuilder();
    for (String option : listOptions(List.of(arguments))) {
      lines.append("option:").append(option).append('\n');
    }
    System.out.print(lines);
  }

  public static List<String> listOptions(List<String> arguments) {
    String command = arguments.isEmpty() ? "" : arguments.get(0);
    if (command.equals("gateway") && arguments.size() > 1 && !arguments.get(1).startsWith("-")) {
      // A subcommand, such as add, is an operator's command and no server.
      return JvmOptions.listOptions("node");
    }
    return command.equals("venue") && JvmOptions.allowsBusyVenue()
        ? listVenueOptions(arguments)
        : JvmOptions.listOptions(command);
  }

  private static List<String> listVenueOptions(List<String> arguments) {
    try {
      return JvmOptions.listProcessOptions(
          ClusterDirectory.ofConfigFile(Path.of(getOptionValue(arguments, "--config")))
              .readConfig()
              .getProcess(getOptionValue(arguments, "--name")));
    } catch (IllegalArgumentException | UncheckedIOException e) {
      // The command itself reports an invalid argument or config.
      return JvmOptions.listOptions("venue");
    }
  }

  private static String getOptionValue(List<String> arguments, String option) {
    for (int index = 1; index < arguments.size(); index++) {
      String argument = arguments.get(index);
      if (arguments.get(index - 1).equals(option)) {
        return argument;
      } else if (argument.startsWith(option + "=")) {
        return argument.substring(option.length() + 1);
      }
    }
    throw new IllegalArgumentException(option + " is missing");
  }
}
