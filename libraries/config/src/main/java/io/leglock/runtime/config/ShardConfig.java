package io.leglock.runtime.config;

import static io.leglock.protocol.validation.FieldChecks.requireDistinct;
import static io.leglock.protocol.validation.FieldChecks.requirePresent;
import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.group.NameFormat;
import java.util.List;

/** A {@link ShardPlacement} that refers to coordinator nodes by name. */
public record ShardConfig(List<String> initialNodes, List<String> nodes) {
  public static final int MAX_REPLICA_COUNT = 7;

  public ShardConfig {
    validateMembership("initialNodes", initialNodes);
    validateMembership("nodes", nodes);
  }

  ShardPlacement toPlacement() {
    return new ShardPlacement(parseNodes(initialNodes), parseNodes(nodes));
  }

  private static void validateMembership(String field, List<String> names) {
    requirePresent(field, names);
    requireRange("size of " + field, names.size(), 1, MAX_REPLICA_COUNT);
    requireDistinct(field + " entry", names);
  }

  private static List<Integer> parseNodes(List<String> names) {
    return names.stream().map(NameFormat.COORDINATOR::parse).toList();
  }
}
