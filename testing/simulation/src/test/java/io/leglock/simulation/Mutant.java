package io.leglock.simulation;

import java.io.IOException;
import java.util.List;

/**
 * The product with one protocol rule removed.
 *
 * @param isRare whether catching it takes too many seeds for every build
 */
public record Mutant(String name, boolean isRare, List<SourcePatch> patches) {
  private static final String RARE_SUFFIX = " (rare)";

  /** Reads mutants.txt, whose first paragraph gives its format. */
  public static List<Mutant> readMutants() throws IOException {
    return readFile("mutants.txt");
  }

  static List<Mutant> readConsensusMutants() throws IOException {
    return readFile("consensus-mutants.txt");
  }

  static List<Mutant> readConfigMutants() throws IOException {
    return readFile("config-mutants.txt");
  }

  private static List<Mutant> readFile(String fileName) throws IOException {
    return SourcePatch.readChanges(fileName).entrySet().stream()
        .map(
            change ->
                new Mutant(
                    change.getKey(), change.getKey().endsWith(RARE_SUFFIX), change.getValue()))
        .toList();
  }

  @Override
  public String toString() {
    return name;
  }
}
