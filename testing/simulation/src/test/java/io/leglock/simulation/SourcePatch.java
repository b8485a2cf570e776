package io.leglock.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Replaces the only occurrence of {@code original}, ignoring white space, in a production class.
 *
 * @param className relative to {@code io.leglock}, so that it starts with its module's name
 */
public record SourcePatch(String className, String original, String replacement) {
  /**
   * Returns the patches of each paragraph by its name, from a file in the format of mutants.txt.
   */
  public static Map<String, List<SourcePatch>> readChanges(String fileName) throws IOException {
    String text = Files.readString(Path.of("../simulation/src/test/resources", fileName));
    Map<String, List<SourcePatch>> patchesByName = new LinkedHashMap<>();
    for (String paragraph : Arrays.stream(text.split("\n\n")).skip(1).toList()) {
      List<String> parts = List.of(paragraph.strip().split("\n@", -1));
      List<SourcePatch> patches = parts.stream().skip(1).map(SourcePatch::parsePatch).toList();
      if (patchesByName.put(parts.get(0), patches) != null) {
        throw new IllegalStateException(fileName + " repeats the name " + parts.get(0));
      }
    }
    return patchesByName;
  }

  private static SourcePatch parsePatch(String text) {
    List<String> lines = text.lines().toList();
    return new SourcePatch(
        lines.get(0).strip(),
        lines.get(1).substring(1),
        lines.stream().skip(2).map(line -> line.substring(1)).collect(Collectors.joining("\n")));
  }

  Path getSourceFile() {
    String file = "src/main/java/io/leglock/" + className.replace('.', '/') + ".java";
    return Stream.of("core", "libraries", "product")
        .flatMap(layer -> Stream.of(Path.of("../..", layer).toFile().listFiles()))
        .map(module -> module.toPath().resolve(file))
        .filter(Files::exists)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException(className + " has no source file"));
  }

  String applyTo(String source) {
    String pattern =
        original
            .replace(" ", "")
            .chars()
            .mapToObj(Character::toString)
            .map(Pattern::quote)
            .collect(Collectors.joining("\\s*"));
    List<MatchResult> matches = Pattern.compile(pattern).matcher(source).results().toList();
    if (matches.size() != 1) {
      throw new IllegalStateException(
          "%s has %d occurrences of \"%s\": expected 1. Update the patch to match the new source."
              .formatted(className, matches.size(), original));
    }
    return source.substring(0, matches.get(0).start())
        + replacement
        + source.substring(matches.get(0).end());
  }
}
