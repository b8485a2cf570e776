package io.leglock.gateway.monitor;

import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.monitor.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds the values that all processes must share in order to connect, but that differ. */
final class Mismatches {
  private record WireVersions(long min, long max) {
    /** These releases serve the other link metrics, but not their version. */
    private static final WireVersions UNREPORTED = new WireVersions(1, 5);

    static Optional<WireVersions> find(NodeStatus status) {
      return status
          .streamValues("wire_version")
          .mapToObj(
              max ->
                  new WireVersions(
                      status.streamValues("min_wire_version").findAny().orElse(max), max))
          .findAny()
          .or(
              () ->
                  status.streamValues("link_connections").mapToObj(count -> UNREPORTED).findAny());
    }

    @Override
    public String toString() {
      if (equals(UNREPORTED)) {
        return "version " + max + " or lower";
      }
      return min == max ? "version " + max : "versions " + min + " to " + max;
    }
  }

  private Mismatches() {}

  static List<Alert> listAlerts(Map<String, NodeStatus> statusesByName, Markets markets) {
    List<Alert> alerts = new ArrayList<>();
    findWireAlert(statusesByName, markets).ifPresent(alerts::add);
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

  /** Two consecutive releases share a version, so a rolling upgrade raises no alert. */
  private static Optional<Alert> findWireAlert(
      Map<String, NodeStatus> statusesByName, Markets markets) {
    List<WireVersions> ranges =
        statusesByName.values().stream()
            .flatMap(status -> WireVersions.find(status).stream())
            .toList();
    long highestMin = ranges.stream().mapToLong(WireVersions::min).max().orElse(0);
    return ranges.stream().allMatch(range -> range.max() >= highestMin)
        ? Optional.empty()
        : compareValues(
            "Processes without a common wire version cannot connect, so upgrade the oldest",
            statusesByName,
            markets,
            status -> WireVersions.find(status).map(WireVersions::toString));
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

  private static Optional<String> findAuthorityKey(NodeStatus status, String authority) {
    return status.metrics().stream()
        .filter(
            sample ->
                sample.name().equals("ca_key_checksum") && sample.labels().containsValue(authority))
        .map(sample -> "key %08x".formatted(sample.value()))
        .findAny();
  }
}
