package io.leglock.configlog;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.runtime.config.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Describes what a revision changes, for the history. It never includes a token's hash. */
final class ConfigDiff {
  /** Every entry of the config log holds all descriptions. */
  private static final int MAX_LENGTH = 4_000;

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(JsonGenerator.Feature.WRITE_BIGDECIMAL_AS_PLAIN)
          .setVisibility(PropertyAccessor.GETTER, Visibility.NONE)
          .setVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .setVisibility(PropertyAccessor.FIELD, Visibility.ANY)
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_EMPTY);
  private static final Map<String, String> KEY_FIELDS_BY_LIST =
      Map.of(
          "coordinators",
          "name",
          "venues",
          "name",
          "gateways",
          "name",
          "tokens",
          "name",
          "limits",
          "accounts",
          "creditLimits",
          "name",
          "schedules",
          "venue");

  private ConfigDiff() {}

  static String describeChanges(
      ClusterConfig current, ClusterConfig next, List<String> marketChanges) {
    List<String> changes = new ArrayList<>();
    compareFields("", toTree(current), toTree(next), changes);
    if (!current.shards().equals(next.shards())) {
      changes.add("shards: moved");
    }
    changes.addAll(marketChanges);
    String text = String.join("; ", changes);
    return text.length() <= MAX_LENGTH
        ? text
        : text.substring(0, MAX_LENGTH) + "... (" + changes.size() + " changes)";
  }

  /** Turns each list into an object, so that its entries are compared by name. */
  private static JsonNode toTree(ClusterConfig config) {
    ObjectNode tree = JSON.valueToTree(config);
    KEY_FIELDS_BY_LIST.forEach(
        (list, keyField) -> {
          JsonNode entries = tree.path(list);
          ObjectNode entriesByKey = tree.putObject(list);
          entries.forEach(
              entry -> entriesByKey.replace(((ObjectNode) entry).remove(keyField).asText(), entry));
        });
    return tree.remove(List.of("revision", "shards", "markets"));
  }

  private static void compareFields(
      String prefix, JsonNode before, JsonNode after, List<String> changes) {
    Set<String> fields = new TreeSet<>();
    before.fieldNames().forEachRemaining(fields::add);
    after.fieldNames().forEachRemaining(fields::add);
    for (String field : fields) {
      JsonNode oldValue = before.path(field);
      JsonNode newValue = after.path(field);
      if (oldValue.isObject() && newValue.isObject()) {
        compareFields(prefix + field + ".", oldValue, newValue, changes);
      } else if (!oldValue.equals(newValue)) {
        boolean isHash = field.equals("sha256") && newValue.isTextual();
        changes.add(
            prefix
                + field
                + ": "
                + (isHash ? "replaced" : formatValue(oldValue) + " -> " + formatValue(newValue)));
      }
    }
  }

  private static String formatValue(JsonNode value) {
    if (value instanceof ObjectNode object) {
      object.remove("sha256");
    }
    try {
      return value.isMissingNode() ? "none" : JSON.writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("cannot serialize " + value.getNodeType(), e);
    }
  }
}
