package io.leglock.tools;

import io.leglock.certifier.Certifier;
import io.leglock.protocol.validation.FieldChecks;
import io.leglock.venue.VenueServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.agrona.IoUtil;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "certify",
    showEndOfOptionsDelimiterInUsageHelp = true,
    description =
        "Starts a venue, drives it through the protocol's rules on the wire, and prints a verdict for each check. Exits with 1 if one fails.")
final class CertifyCommand implements Callable<Integer> {
  @Option(
      names = "--check",
      paramLabel = "NAME",
      split = ",",
      description = "Runs only these checks.")
  private List<String> checkNames = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Bounds the wait for a start or an answer (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 30;

  @Parameters(
      paramLabel = "COMMAND",
      description =
          "Starts the venue, with the config file and the venue's name appended (default: the simulator).")
  private List<String> command = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    FieldChecks.requireRange("--timeout", timeoutSeconds, 1, 3_600);
    Certifier certifier = new Certifier(checkNames, Duration.ofSeconds(timeoutSeconds));
    Path root = Files.createTempDirectory("leglock-certify-");
    if (!certifier.certifyVenue(
        root,
        command.isEmpty() ? createSimulatorCommand() : command,
        CertifyCommand::printResult)) {
      System.out.println("NOT CERTIFIED");
      System.err.println("The venue's log and data are in " + root);
      return 1;
    }
    IoUtil.delete(root.toFile(), true);
    System.out.println(checkNames.isEmpty() ? "CERTIFIED" : "The selected checks passed.");
    return 0;
  }

  private static void printResult(Certifier.Result result) {
    System.out.printf(
        "%s  %-18s  %-6s  %s%n",
        result.failure() == null ? "PASS" : "FAIL",
        result.check(),
        result.rules(),
        result.requirement());
    if (result.failure() != null) {
      System.out.println("      " + result.failure());
    }
  }

  private static List<String> createSimulatorCommand() {
    System.err.println("No COMMAND is given, so the simulator is the venue under test.");
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-cp",
        System.getProperty("java.class.path"),
        VenueServer.class.getName());
  }
}
