package io.leglock.simulation;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
  Path getSourceFile() {
    String module = className.substring(0, className.indexOf('.')).replace("sdk", "venue-sdk");
    String file = "src/main/java/io/leglock/" + className.replace('.', '/') + ".java";
    return Stream.of("core", "libraries", "product")
        .map(layer -> Path.of("../..", layer, module, file))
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
