package io.leglock.harness.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.gateway.json.GroupJson;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.validation.FieldChecks;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Fixed groups that replace a part of the drawn workload, each time under a new ID.
 *
 * @param share the fraction of all groups
 * @param groups in the JSON form of the HTTP API, whose {@code id} is only a label
 */
public record Baskets(double share, List<JsonNode> groups) {
  public Baskets {
    FieldChecks.requireRange("share", share, 1e-6, 1);
    if (groups == null || groups.isEmpty()) {
      throw new IllegalArgumentException("groups is missing");
    }
  }

  public List<Group> resolveGroups(Markets markets) {
    List<Group> resolved = new ArrayList<>();
    for (JsonNode json : groups) {
      try {
        Group group =
            GroupJson.readRequest(json.toString().getBytes(StandardCharsets.UTF_8), markets)
                .group();
        markets.validateGroup(group);
        resolved.add(group);
      } catch (InvalidGroupException e) {
        throw new IllegalArgumentException(
            "baskets.groups[" + resolved.size() + "]: " + e.getMessage(), e);
      }
    }
    return resolved;
  }
}
