package io.leglock.cli;

import io.leglock.operations.ClusterSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;

/** What the test tools add to the command line, if they are on the class path. */
public interface Extension {
  /** Returns the picocli classes of further commands. */
  List<Class<?>> listCommands();

  /** Returns the cluster of a scenario file, with {@code overrides} of its fields. */
  ClusterSpec readScenarioSpec(Path file, Map<String, String> overrides);

  static Optional<Extension> findInstalled() {
    return ServiceLoader.load(Extension.class).findFirst();
  }
}
