package io.leglock.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The product with one protocol rule removed.
 *
 * @param isRare whether catching it takes too many seeds for every build
 */
public record Mutant(String name, boolean isRare, List<SourcePatch> patches) {
  private static final String RARE_SUFFIX = " (rare)";
  private static final int LINES_PER_PATCH = 3;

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
    String text = Files.readString(Path.of("../simulation/src/test/resources", fileName));
    return Arrays.stream(text.split("\n\n")).skip(1).map(Mutant::parseParagraph).toList();
  }

  @Override
  public String toString() {
    return name;
  }

  private static Mutant parseParagraph(String paragraph) {
    List<String> lines = paragraph.lines().toList();
    List<SourcePatch> patches = new ArrayList<>();
    for (int index = 1; index < lines.size(); index += LINES_PER_PATCH) {
      patches.add(
          new SourcePatch(
              lines.get(index).substring(1).strip(),
              lines.get(index + 1).substring(1),
              lines.get(index + 2).substring(1)));
    }
    return new Mutant(lines.get(0), lines.get(0).endsWith(RARE_SUFFIX), patches);
  }
}
