package io.leglock.tools.check;

import io.leglock.checker.input.InputFiles;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Converts binary histories for other tools. */
@Command(name = "export-history", description = "Prints binary client histories as JSON Lines.")
final class ExportHistoryCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description = "History files, or directories of *.history files.")
  private List<Path> paths = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    try (Writer out = CheckedOutput.open(Objects.requireNonNull(spec))) {
      for (Path path : paths) {
        InputFiles.exportHistories(path, out);
      }
    }
    return 0;
  }
}
