package io.leglock.runtime.config;

import io.leglock.protocol.access.AccessPolicy;
import java.nio.charset.StandardCharsets;

/** A small valid config, as an operator would write it. */
public final class TestConfigs {
  public static final String TEXT =
      """
      formatVersion: 1
      clusterId: test
      revision: 5
      laneCount: 2
      lockTtlMs: 50
      symbolCount: 1000
      accountCount: 3000
      coordinators:
        - {name: C0, host: 127.0.0.1, port: 7400, httpPort: 7402}
        - {name: C1, host: localhost, port: 7403, httpPort: 7405}
      venues:
        - {name: V00, host: 127.0.0.1, port: 7406, httpPort: 7407, settings: {latency: {medianMs: 7}}}
      shards:
        - {initialNodes: [C0, C1], nodes: [C0, C1]}
        - {initialNodes: [C1], nodes: [C1]}
      tokens:
        - {name: desk, sha256: %s, accounts: [A0007, a0100 - a0199]}
      limits:
        - {accounts: all, maxGroupNotional: 5000}
      """
          .formatted(AccessPolicy.hashToken("secret"));

  private TestConfigs() {}

  public static ClusterConfig parseConfig(String text) {
    return YamlFiles.parseBytes(
        "cluster.yaml", text.getBytes(StandardCharsets.UTF_8), ClusterConfig.class);
  }
}
