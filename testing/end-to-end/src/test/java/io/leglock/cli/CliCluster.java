package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.operations.PortAllocator;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/** A cluster of real processes that a test drives through the command line and HTTP. */
final class CliCluster implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** With this TTL, no outcome depends on the speed of the machine. */
  static final String SIZE_OPTIONS = "--venues 2 --lock-ttl-ms 10000";

  final ClusterDirectory directory;
  private final String classPath;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Response(int statusCode, String contentType, boolean isReplayed, JsonNode body) {}

  CliCluster(Path root) {
    this(root, System.getProperty("java.class.path"));
  }

  private CliCluster(Path root, String classPath) {
    this.directory = new ClusterDirectory(root);
    this.classPath = classPath;
  }

  /** Returns this cluster as the release in {@code otherClassPath} operates it. */
  CliCluster withClassPath(String otherClassPath) {
    return new CliCluster(directory.root(), otherClassPath);
  }

  /** Runs the space-separated {@code command} with this cluster's {@code --dir}. */
  CliProcess.Result tryCommand(String command, String... extraArguments) {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
    Collections.addAll(arguments, extraArguments);
    Collections.addAll(arguments, "--dir", directory.root().toString());
    boolean mayAllocatePorts =
        !directory.hasConfig() || command.matches("(node|gateway) (add|replace).*");
    CliProcess.Result result =
        CliProcess.runProcess(CliProcess.createBuilder(classPath, arguments));
    if (mayAllocatePorts && result.exitCode() == 0 && directory.hasConfig()) {
      // The command's own reservation ended with it, and parallel tests create clusters too.
      PortAllocator.reservePorts(directory.readConfig());
    }
    return result;
  }

  /** Like {@link #tryCommand}, but asserts success and returns stdout. */
  String runCommand(String command, String... extraArguments) {
    CliProcess.Result result = tryCommand(command, extraArguments);
    assertThat(result.exitCode()).as("%s: %s", command, result.stderr()).isZero();
    return result.stdout();
  }

  void assertCommandError(String command, String expectedMessage) {
    CliProcess.Result result = tryCommand(command);
    assertThat(result.stderr()).startsWith("leglock: ").contains(expectedMessage).hasLineCount(1);
    assertThat(result.exitCode()).isEqualTo(2);
  }

  /** Returns the stdout of {@code cluster status}, and asserts that the exit code matches it. */
  String runStatus(String... options) {
    CliProcess.Result result = tryCommand("cluster status", options);
    assertThat(result.stdout()).as(result.stderr()).contains("healthy");
    boolean isHealthy =
        result.stdout().matches("(?s).*(The cluster is healthy|\"healthy\" ?: ?true).*");
    assertThat(result.exitCode()).as("%s", result).isEqualTo(isHealthy ? 0 : 1);
    return result.stdout();
  }

  JsonNode fetchStatus() throws IOException {
    return JSON.readTree(runStatus("--json"));
  }

  void killProcesses(String... names) {
    try (LocalCluster cluster = LocalCluster.openDetached(directory)) {
      cluster.killAll(List.of(names));
    }
  }

  /** Sends a POST, or a GET if {@code body} is null. A null {@code token} sends no header. */
  Response sendRequest(String node, String token, String path, String body) {
    return sendRequest(node, token, body == null ? "GET" : "POST", path, body);
  }

  Response sendRequest(String node, String token, String method, String path, String body) {
    ClusterConfig config = directory.readConfig();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(config.getHttpUrl(config.getProcess(node)) + path))
            .timeout(TIMEOUT);
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    if (body != null) {
      request
          .header("Content-Type", "application/json")
          .method(method, HttpRequest.BodyPublishers.ofString(body));
    } else {
      request.method(method, HttpRequest.BodyPublishers.noBody());
    }
    HttpResponse<String> response =
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    try {
      return new Response(
          response.statusCode(),
          response.headers().firstValue("Content-Type").orElse(""),
          response.headers().allValues("Idempotent-Replayed").contains("true"),
          JSON.readTree(response.body()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Repeats a request while it is refused or its result is unknown, as a client must. */
  Response sendUntilAnswered(String node, String token, String path, String body) {
    return sendUntilAnswered(node, token, body == null ? "GET" : "POST", path, body);
  }

  Response sendUntilAnswered(String node, String token, String method, String path, String body) {
    AtomicReference<Response> response = new AtomicReference<>();
    Polling.waitUntilClear(
        TIMEOUT,
        () -> {
          response.set(sendRequest(node, token, method, path, body));
          return Set.of(429, 503, 504).contains(response.get().statusCode())
              ? response.toString()
              : null;
        });
    return response.get();
  }

  @Override
  public void close() {
    if (directory.hasConfig()) {
      LocalCluster.open(directory).close();
    }
  }
}
