package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.leglock.operations.ClusterSpec;
import io.leglock.operations.Provisioner;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherScriptTest {
  @ParameterizedTest
  @CsvSource({
    "LEGLOCK_OPTIONS,   -Xmx64m -Xmn128m,                   [warning]",
    "JDK_JAVA_OPTIONS,  -Xmx64m -Xmn128m,                   [warning]",
    "JAVA_TOOL_OPTIONS, -verbose:gc,                        Using Serial",
    "JAVA_TOOL_OPTIONS, -verbose:gc -XX:+UseParallelGC,     Using Parallel",
    "LEGLOCK_OPTIONS,   -Xlog:gc -Xlog:gc:stderr,           Using Serial",
    "LEGLOCK_OPTIONS,   -XX:+PrintFlagsFinal,               MaxHeapSize"
  })
  void keepsJvmOutputOffStdout(
      String variable, String options, String expectedStderr, @TempDir Path home)
      throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            "bash",
            createDistribution(home, System.getProperty("java.class.path")).toString(),
            "--version");
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put(variable, options);

    CliProcess.Result result = CliProcess.runProcess(builder);

    assertThat(result.stdout()).as(result.stderr()).matches("leglock \\S+");
    assertThat(result.stderr()).contains(expectedStderr);
  }

  @ParameterizedTest
  @CsvSource({
    "submit, -XX:+NoSuchOption, NoSuchOption, 2",
    "status, -XX:+NoSuchOption, NoSuchOption, 2",
    "submit, -Xmn1m -Xms2m -Xmx8g -XX:MinHeapDeltaBytes=2g, insufficient memory, 137",
    "status, -Xmn1m -Xms2m -Xmx8g -XX:MinHeapDeltaBytes=2g, insufficient memory, 137"
  })
  void reportsNoAbortAfterAFatalErrorOfTheJvm(
      String command, String options, String expectedText, int expectedCode, @TempDir Path home)
      throws IOException {
    Path script = createDistribution(home, System.getProperty("java.class.path"));
    // The limit of 1 GB on private memory lets a JVM start, but not grow its heap by 2 GB.
    ProcessBuilder builder =
        new ProcessBuilder(
                "bash",
                "-c",
                "ulimit -d 1000000; exec bash \"$@\"",
                "-",
                script.toString(),
                command)
            .directory(home.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("JAVA_TOOL_OPTIONS", "-Xms16m");
    builder.environment().put("LEGLOCK_OPTIONS", options);

    CliProcess.Result result = CliProcess.runProcess(builder);

    assertThat(result.stdout() + result.stderr()).contains(expectedText);
    assertThat(result.exitCode()).isEqualTo(expectedCode);
  }

  @ParameterizedTest
  @CsvSource({
    "leglock-cli-0.4.0.jar,                       leglock-cli-0.5.0.jar,                       2",
    "leglock-cli-0.5.0-SNAPSHOT.jar,              leglock-removed-0.5.0.jar,                   2",
    "leglock-cli-0.5.0.jar,                       testing/leglock-tools-0.4.0.jar,             2",
    "netty-epoll-4.2.9.Final-linux-x86_64.jar,    netty-epoll-4.2.21.Final-linux-x86_64.jar,   2",
    "netty-epoll-4.2.21.Final-linux-aarch_64.jar, netty-epoll-4.2.21.Final-linux-x86_64.jar,   0",
    "jackson-annotations-2.23.jar,                jackson-core-2.23.0.jar,                     0"
  })
  void refusesTheJarsOfTwoReleases(
      String firstName, String secondName, int expectedCode, @TempDir Path home)
      throws IOException {
    Path script = createDistribution(home, System.getProperty("java.class.path"));
    Files.createDirectory(home.resolve("lib/testing"));
    for (String name : List.of(firstName, secondName)) {
      new JarOutputStream(Files.newOutputStream(home.resolve("lib").resolve(name)), new Manifest())
          .close();
    }
    ProcessBuilder builder = new ProcessBuilder("bash", script.toString(), "--version");
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));

    CliProcess.Result result = CliProcess.runProcess(builder);

    assertThat(result.exitCode()).as(result.stderr()).isEqualTo(expectedCode);
    if (expectedCode != 0) {
      assertThat(result.stderr())
          .contains("two releases", firstName, Path.of(secondName).getFileName().toString());
    }
  }

  @Test
  void createsClassArchiveAtFirstStartOfHost(@TempDir Path home, @TempDir Path root)
      throws IOException {
    String jars =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> entry.endsWith(".jar"))
            .collect(Collectors.joining(File.pathSeparator));
    assumeTrue(jars.contains("leglock-cli"), "the JVM archives only JARs, which mvn verify builds");
    Path script = createDistribution(home, jars);
    try (CliCluster cluster = new CliCluster(root)) {
      Provisioner.provisionLocal(
          cluster.directory, new ClusterSpec().setNodeCount(1).setVenueCount(1));
      CliProcess.Result result =
          CliProcess.runProcess(
              CliProcess.createBuilder(List.of())
                  .command(script.toString(), "cluster", "up", "--dir=" + root, "--only=C0"));

      assertThat(result.exitCode()).as(result.stderr()).isZero();
      assertThat(home.resolve("cache")).as(result.stderr()).isDirectoryContaining("glob:**.jsa");
    }
  }

  /** Returns the script of a distribution whose only JAR refers to {@code classPath}. */
  static Path createDistribution(Path home, String classPath) throws IOException {
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.put(
        Attributes.Name.CLASS_PATH,
        Stream.of(classPath.split(File.pathSeparator))
            .map(entry -> Path.of(entry).toUri().toString())
            .collect(Collectors.joining(" ")));
    Path jar = Files.createDirectory(home.resolve("lib")).resolve("leglock-operations-test.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return Files.copy(
        Path.of("../../leglock"), Files.createDirectory(home.resolve("bin")).resolve("leglock"));
  }
}
