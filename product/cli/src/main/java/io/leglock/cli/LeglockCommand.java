package io.leglock.cli;

import io.leglock.cli.trade.FeedCommand;
import io.leglock.cli.trade.StatusCommand;
import io.leglock.cli.trade.SubmitCommand;
import io.leglock.cli.trade.TradeDateCommand;
import io.leglock.operations.ClusterException;
import io.leglock.runtime.ErrorMessages;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The root of the command line. Data goes to stdout, and progress and errors to stderr. */
@Command(
    name = "leglock",
    description = "Executes groups of orders on independent venues, all or nothing.",
    mixinStandardHelpOptions = true,
    versionProvider = LeglockCommand.VersionProvider.class,
    scope = CommandLine.ScopeType.INHERIT,
    usageHelpAutoWidth = true)
public final class LeglockCommand {
  /** Equals the code of {@code -XX:+ExitOnOutOfMemoryError}, and of an unknown outcome. */
  private static final int JVM_ERROR_EXIT_CODE = 3;

  private static final List<Class<?>> COMMANDS =
      List.of(
          SubmitCommand.class,
          StatusCommand.class,
          FeedCommand.class,
          ClusterCommand.class,
          CoordinatorCommand.class,
          GatewayCommand.class,
          NodeCommand.class,
          TokenCommand.class,
          LimitCommand.class,
          CreditCommand.class,
          MarketsCommand.class,
          VenueCommand.class,
          KillSwitchCommand.class,
          TradeDateCommand.class,
          RecoveryCommand.BackupCommand.class,
          RecoveryCommand.RecoverCommand.class,
          RecoveryCommand.ReconcileCommand.class,
          CommandLine.HelpCommand.class);

  private LeglockCommand() {}

  public static void main(String[] arguments) {
    // The JVM would exit with 1, the code of ABORTED. A server replaces this handler.
    Thread mainThread = Thread.currentThread();
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          error.printStackTrace();
          if (thread.equals(mainThread)) {
            System.exit(JVM_ERROR_EXIT_CODE);
          }
        });
    int exitCode = createCommandLine(arguments).execute(arguments);
    // System.out records a write error instead of throwing it.
    if (exitCode < ErrorMessages.EXIT_CODE && System.out.checkError()) {
      System.err.println("leglock: the output is incomplete, because a write to stdout failed");
      exitCode = ErrorMessages.EXIT_CODE;
    }
    System.exit(exitCode);
  }

  static CommandLine createCommandLine(String... arguments) {
    CommandLine root = new CommandLine(new LeglockCommand());
    selectCommands(arguments.length == 0 ? "" : arguments[0]).forEach(root::addSubcommand);
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        // A group ID may begin with @, which picocli would read as a file of arguments.
        .setExpandAtFiles(false)
        // Otherwise the ID -hedge would be -h, and exit with the code of COMMITTED.
        .setPosixClusteredShortOptionsAllowed(false)
        .setParameterExceptionHandler((error, unused) -> reportUsageError(error))
        .setExecutionExceptionHandler((error, command, parsed) -> reportError(error, command));
  }

  /** Returns the command {@code name}, or all if there is none: picocli inspects each at once. */
  private static List<Class<?>> selectCommands(String name) {
    List<Class<?>> commands = new ArrayList<>(COMMANDS);
    for (Class<?> added :
        Extension.findInstalled().map(Extension::listCommands).orElse(List.of())) {
      commands.remove(added.getSuperclass());
      commands.add(added);
    }
    for (Class<?> command : commands) {
      if (command.getAnnotation(Command.class).name().equals(name)
          && command != CommandLine.HelpCommand.class) {
        return List.of(command);
      }
    }
    return commands;
  }

  private static int reportUsageError(CommandLine.ParameterException error) {
    CommandLine command = error.getCommandLine();
    command
        .getErr()
        .printf(
            "leglock: %s (see `%s --help`)%n",
            error.getMessage(), command.getCommandSpec().qualifiedName());
    return ErrorMessages.EXIT_CODE;
  }

  private static int reportError(Exception error, CommandLine command) {
    String message =
        error instanceof ClusterException
            ? error.getMessage()
            : ErrorMessages.describeExpectedError(error);
    if (message == null) {
      error.printStackTrace(command.getErr());
    } else {
      command.getErr().println("leglock: " + message);
    }
    return ErrorMessages.EXIT_CODE;
  }

  /** Reads the version from the jar's manifest. */
  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {
        "leglock " + LeglockCommand.class.getPackage().getImplementationVersion()
      };
    }
  }
}
