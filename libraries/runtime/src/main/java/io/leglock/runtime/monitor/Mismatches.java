package io.leglock.runtime.monitor;

import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ProcessConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds the values that all processes must share in order to connect, but that differ. */
final class Mismatches {
  private Mismatches() {}

  static List<Alert> listAlerts(Map<String, NodeStatus> statusesByName, Markets markets) {
    List<Alert> alerts = new ArrayList<>();
    compareValues(
            "Processes with different wire versions cannot connect, so run one release on all",
            statusesByName,
            markets,
            Mismatches::findWireVersion)
        .ifPresent(alerts::add);
    findEditAlert(statusesByName, markets).ifPresent(alerts::add);
    for (String authority : List.of("ca", "venue-ca")) {
      compareValues(
              "Processes started with different CAs in %s.pem, so copy hosts/HOST to each host and restart"
                  .formatted(authority),
              statusesByName,
              markets,
              status -> findAuthorityKey(status, authority))
          .ifPresent(alerts::add);
    }
    return alerts;
  }

  /** It is only a warning, because a rolling restart with an edited file passes through it. */
  private static Optional<Alert> findEditAlert(
      Map<String, NodeStatus> statusesByName, Markets markets) {
    long revision =
        statusesByName.values().stream()
            .flatMapToLong(status -> status.streamValues("config_revision"))
            .max()
            .orElse(0);
    return compareValues(
            "Nodes run with different addresses or account counts, so copy one cluster.yaml to each host and restart",
            statusesByName,
            markets,
            status ->
                ProcessConfig.getRoleOf(status.name()).equals("coordinator")
                        && status.streamValues("config_revision").sum() == revision
                    ? status
                        .streamValues("config_edit_checksum")
                        .mapToObj("checksum %08x"::formatted)
                        .findAny()
                    : Optional.empty())
        .map(alert -> new Alert(Alert.Level.WARNING, alert.text()));
  }

  private static Optional<Alert> compareValues(
      String text,
      Map<String, NodeStatus> statusesByName,
      Markets markets,
      Function<NodeStatus, Optional<String>> findValue) {
    Map<String, List<String>> namesByValue = new TreeMap<>();
    new TreeMap<>(statusesByName)
        .forEach(
            (name, status) ->
                findValue
                    .apply(status)
                    .ifPresent(
                        value ->
                            namesByValue
                                .computeIfAbsent(value, unused -> new ArrayList<>())
                                .add(Alert.formatProcess(name, markets))));
    if (namesByValue.size() < 2) {
      return Optional.empty();
    }
    String details =
        namesByValue.entrySet().stream()
            .map(entry -> entry.getKey() + " at " + Alert.formatNames(entry.getValue()))
            .collect(Collectors.joining("; "));
    return Optional.of(new Alert(Alert.Level.ERROR, text + ": " + details));
  }

  /** Releases up to wire version 5 serve the other link metrics, but not their version. */
  private static Optional<String> findWireVersion(NodeStatus status) {
    return status
        .streamValues("wire_version")
        .mapToObj(version -> "version " + version)
        .findAny()
        .or(
            () ->
                status
                    .streamValues("link_connections")
                    .mapToObj(count -> "version 5 or lower")
                    .findAny());
  }

  private static Optional<String> findAuthorityKey(NodeStatus status, String authority) {
    return status.metrics().stream()
        .filter(
            sample ->
                sample.name().equals("ca_key_checksum") && sample.labels().containsValue(authority))
        .map(sample -> "key %08x".formatted(sample.value()))
        .findAny();
  }
}
