package io.leglock.harness.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.runtime.config.YamlFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * Reads a scenario in layers: the reference workload, the files that it {@code extends}, the file
 * itself, and overrides. Mappings merge field by field, and any other value replaces the one below.
 */
public final class ScenarioReader {
  private static final String REFERENCE_NAME = "peak.yaml";
  private static final int MAX_EXTENDS_DEPTH = 16;

  private ScenarioReader() {}

  /**
   * Reads a scenario file.
   *
   * @param overrides YAML values by dotted field path, such as {@code workload.rate}
   */
  public static Scenario readFile(Path file, Map<String, String> overrides) {
    return convertTree(file.toString(), readLayers(file, 0), overrides);
  }

  /** Reads a file of {@code scenarios/} that is packaged in this module and extends only peak. */
  public static Scenario readBuiltIn(String name, Map<String, String> overrides) {
    ObjectNode tree = readResource(REFERENCE_NAME);
    mergeLayer(tree, readResource(name).without("extends"), name + ": ");
    return convertTree(name, tree, overrides);
  }

  private static Scenario convertTree(
      String source, ObjectNode tree, Map<String, String> overrides) {
    overrides.forEach((path, value) -> mergeLayer(tree, parseOverride(path, value), ""));
    return YamlFiles.parseBytes(source, tree.toString().getBytes(UTF_8), Scenario.class);
  }

  private static ObjectNode readLayers(Path file, int depth) {
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException("the scenario " + file + " is not a file");
    }
    if (depth > MAX_EXTENDS_DEPTH) {
      throw new IllegalArgumentException(
          file + ": extends forms a cycle, or a chain of over " + MAX_EXTENDS_DEPTH + " files");
    }
    ObjectNode layer = YamlFiles.readFile(file, ObjectNode.class);
    JsonNode parent = layer.remove("extends");
    ObjectNode tree =
        parent == null
            ? readResource(REFERENCE_NAME)
            : readLayers(file.resolveSibling(parent.asText()), depth + 1);
    mergeLayer(tree.put("description", file.getFileName().toString()), layer, file + ": ");
    return tree;
  }

  private static ObjectNode readResource(String name) {
    try (InputStream input = ScenarioReader.class.getResourceAsStream(name)) {
      if (input == null) {
        throw new IllegalArgumentException("the built-in scenario \"" + name + "\" is unknown");
      }
      return YamlFiles.parseBytes(name, input.readAllBytes(), ObjectNode.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ObjectNode parseOverride(String path, String value) {
    int separator = path.indexOf('.');
    ObjectNode layer = JsonNodeFactory.instance.objectNode();
    return separator < 0
        ? layer.set(path, YamlFiles.parseBytes(path, value.getBytes(UTF_8), JsonNode.class))
        : layer.set(
            path.substring(0, separator), parseOverride(path.substring(separator + 1), value));
  }

  private static void mergeLayer(ObjectNode tree, ObjectNode layer, String path) {
    for (Map.Entry<String, JsonNode> field : layer.properties()) {
      String name = field.getKey();
      if (field.getValue().isNull() || field.getValue().isMissingNode()) {
        throw new IllegalArgumentException(path + name + ": the value is missing");
      }
      if (tree.get(name) instanceof ObjectNode lower
          && field.getValue() instanceof ObjectNode upper) {
        mergeLayer(lower, upper, path + name + ".");
      } else {
        tree.set(name, field.getValue());
      }
    }
  }
}
