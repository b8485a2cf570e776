package io.leglock.cli;

import io.leglock.runtime.config.ClusterDirectory;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --dir} option of commands that address an existing cluster. */
public final class ClusterOption {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIRECTORY",
      defaultValue = "${env:LEGLOCK_DIR}",
      description = "The directory that holds cluster.yaml (default: $LEGLOCK_DIR).")
  private @Nullable Path root;

  public ClusterDirectory getDirectory() {
    return openDirectory(Objects.requireNonNull(root));
  }

  /** Requests through the result carry the token in {@code LEGLOCK_TOKEN}, if that is set. */
  static ClusterDirectory openDirectory(Path root) {
    return new ClusterDirectory(root).withCallerToken(System.getenv("LEGLOCK_TOKEN"));
  }
}
