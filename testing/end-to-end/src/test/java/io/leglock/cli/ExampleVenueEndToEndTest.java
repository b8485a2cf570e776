package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compiles and runs examples/venue as a venue's engineer would, with only the SDK's class path. */
class ExampleVenueEndToEndTest {
  /** The long timeouts keep the result independent of speed. */
  private static final String SCENARIO =
      """
      warmUpSeconds: 0
      durationSeconds: 15
      cluster: {venueCount: 3, laneCount: 1, shardCount: 2, lockTtlMs: 30000, tls: true}
      workload: {rate: 50, symbolCount: 20, timeoutMs: 30000}
      chaos:
        meanGapSeconds: 2
        maxOverlapCount: 2
        faults:
          - {action: kill, target: random_venue, durationMs: 0}
          - {action: kill, target: seeded_venue, disk: empty, durationMs: 0}
          - {action: kill, target: busiest_leader, durationMs: 0}
          - {action: pause, target: hot_venue, durationMs: 200}
          - {action: clock_step, target: random_venue, stepMs: 60000}
      """;

  @TempDir static Path directory;
  private static List<String> venueCommand;

  @BeforeAll
  static void compileExample() {
    String sdkClassPath =
        getClassPathWithout("product", "testing", "libraries/client", "core/consensus");
    Path bin = Path.of(System.getProperty("java.home"), "bin");
    String classDirectory = directory.resolve("classes").toString();
    CliProcess.Result result =
        CliProcess.runProcess(
            new ProcessBuilder(
                bin.resolve("javac").toString(),
                "-proc:none",
                "-cp",
                sdkClassPath,
                "-d",
                classDirectory,
                "../../examples/venue/ExampleVenue.java",
                "../../examples/venue/OrderBook.java"));
    assertThat(result.exitCode()).as(result.stderr()).isZero();
    venueCommand =
        List.of(
            bin.resolve("java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-cp",
            classDirectory + File.pathSeparator + sdkClassPath,
            "ExampleVenue");
  }

  private static String getClassPathWithout(String... moduleDirectories) {
    Path root = Path.of("../..").toAbsolutePath().normalize();
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .filter(
            entry ->
                Stream.of(moduleDirectories)
                    .map(root::resolve)
                    .noneMatch(Path.of(entry)::startsWith))
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static String quoteVenueCommand() {
    return "'" + String.join("' '", venueCommand) + "'";
  }

  private static ProcessBuilder createLauncher(Path home, String... arguments) {
    ProcessBuilder builder = CliProcess.createBuilder(List.of()).command(home + "/bin/leglock");
    builder.command().addAll(List.of(arguments));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("LEGLOCK_DIR", home + "/cluster");
    return builder;
  }

  /** Returns the unit's ExecStart for V00, with systemd's substitutions applied. */
  private static ProcessBuilder createUnitCommand(Path home) throws IOException {
    String unit =
        Files.readString(Path.of("../../distribution/deploy/systemd/leglock-venue@.service"));
    String script =
        unit.substring(unit.indexOf('\'') + 1, unit.lastIndexOf('\''))
            .replace("\\\n", " ")
            .replace("$$", "$")
            .replace("%i", "V00")
            .replace("/opt/leglock", home.toString())
            .replace("/var/lib/leglock", home + "/cluster");
    return new ProcessBuilder("/bin/sh", "-fc", script);
  }

  private static void assertSuccess(ProcessBuilder builder) {
    CliProcess.Result result = CliProcess.runProcess(builder);
    assertThat(result.exitCode()).as("%s%n%s", result.stderr(), result.stdout()).isZero();
  }

  @Test
  void tradesNamedInstrumentsWithoutTestTools(@TempDir Path home) throws IOException {
    LauncherScriptTest.createDistribution(home, getClassPathWithout("testing"));
    ProcessBuilder clusterUp =
        createLauncher(
            home,
            "cluster",
            "up",
            "--nodes=1",
            "--lock-ttl-ms=30000",
            "--markets=../../examples/markets.yaml");
    ProcessBuilder unit = createUnitCommand(home);
    assertThat(CliProcess.runProcess(unit).stderr()).contains("LEGLOCK_V00_COMMAND: is required");
    Process unitProcess = null;
    try {
      CliProcess.Result refused = CliProcess.runProcess(clusterUp);
      assertThat(refused.stderr()).contains("cannot start V00: LEGLOCK_V00_COMMAND is not set");
      assertThat(refused.exitCode()).isEqualTo(2);

      unit.environment().put("LEGLOCK_V00_COMMAND", quoteVenueCommand());
      unitProcess =
          unit.redirectErrorStream(true).redirectOutput(home.resolve("unit.log").toFile()).start();
      for (String name : List.of("V01", "V02")) {
        clusterUp.command().add("--only=" + name);
        clusterUp.environment().put("LEGLOCK_" + name + "_COMMAND", quoteVenueCommand());
      }
      assertSuccess(clusterUp);
      assertSuccess(createLauncher(home, "cluster", "status", "--wait"));
      assertSuccess(createLauncher(home, "submit", "../../examples/cash-and-carry.json"));
    } finally {
      if (unitProcess != null) {
        unitProcess.destroyForcibly().onExit().join();
      }
      assertSuccess(createLauncher(home, "cluster", "down"));
    }
  }

  @Test
  void passesCertification() {
    List<String> arguments = new ArrayList<>(List.of("venue", "certify", "--timeout", "120", "--"));
    arguments.addAll(venueCommand);

    CliProcess.Result result = CliProcess.runCommand(arguments);

    assertThat(result.stdout()).as(result.stderr()).endsWith("\nCERTIFIED");
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void commitsGroupsInAChaosRun() throws IOException {
    Path scenario = Files.writeString(directory.resolve("chaos.yaml"), SCENARIO);
    Path outputDirectory = directory.resolve("run");
    ProcessBuilder builder =
        CliProcess.createBuilder(
            List.of(
                "run", scenario.toString(), "--seed", "1", "--output", outputDirectory.toString()));
    // The JVM logs its main class, which shows that no simulator ran instead.
    String command = "env JDK_JAVA_OPTIONS=-XshowSettings:properties " + quoteVenueCommand();
    builder.environment().put("LEGLOCK_V00_COMMAND", command);
    builder.environment().put("LEGLOCK_V01_COMMAND", command);

    CliProcess.Result result = CliProcess.runProcess(builder);

    assertThat(result.exitCode()).as("%s%n%s", result.stderr(), result.stdout()).isZero();
    JsonNode report = CliCluster.JSON.readTree(outputDirectory.resolve("report.json").toFile());
    // Every group has two venues or more, so each has a leg at an example venue.
    assertThat(report.get("committed").asInt()).isPositive();
    assertThat(report.get("faults")).isNotEmpty();
    assertThat(report.get("violations")).hasSize(5).allMatch(count -> count.asInt() == 0);
    assertThat(outputDirectory.resolve("cluster/logs/V00.log"))
        .content()
        .contains("sun.java.command = ExampleVenue");
  }
}
