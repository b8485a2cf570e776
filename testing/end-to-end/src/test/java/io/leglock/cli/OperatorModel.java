package io.leglock.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What the cluster of an {@link OperatorSequence} has confirmed, and which disks still hold it.
 *
 * <p>Each trade and config change gets the next {@link #version}. Every disk has the current
 * version between two steps, so one number describes a copy, a backup or a disk after a fault.
 */
final class OperatorModel {
  /** The files beside {@code data}: the operator's and the host's copies of the config. */
  static final String HOST_DISK = "host";

  /** How much of a reported outcome the cluster must repeat. */
  enum Fidelity {
    EXACT,
    /** Only ledgers held it, and they lack the submitter and the decision time. */
    ALL_LEGS,
    /** The ledger of one of its venues was lost too. */
    SOME_LEGS,
    /** No input of a recovery held it. It may be absent, but it must not change. */
    LOST
  }

  static final class ReportedGroup {
    final int version;
    final ObjectNode request;
    final JsonNode outcome;
    final List<JsonNode> requiredLegs = new ArrayList<>();
    Fidelity fidelity = Fidelity.EXACT;

    ReportedGroup(int version, ObjectNode request, JsonNode outcome) {
      this.version = version;
      this.request = request;
      this.outcome = outcome;
      outcome.get("legs").forEach(requiredLegs::add);
    }

    boolean isCommitted() {
      return outcome.get("status").asText().equals("COMMITTED");
    }
  }

  enum ControlKind {
    MARKETS,
    TOKEN,
    REVOCATION,
    LIMIT,
    /** It is stored in the shards, and leaves no evidence at a venue. */
    KILL_SWITCH
  }

  /**
   * The effect of {@code command}: a new group like {@code probe}, sent with {@code token}, gets an
   * error that contains {@code expectedError}.
   */
  record Control(
      int version,
      ControlKind kind,
      String command,
      String token,
      ObjectNode probe,
      String expectedError) {}

  /**
   * A disk after a fault. It is whole up to {@code wholeVersion}, and proves that {@code
   * evidenceVersion} existed.
   */
  record DiskState(int wholeVersion, int evidenceVersion) {}

  final Map<String, ReportedGroup> groupsByKey = new LinkedHashMap<>();
  final List<Control> controls = new ArrayList<>();
  final Map<String, DiskState> disks = new HashMap<>();
  int version = 1;

  static boolean isNode(String disk) {
    return disk.startsWith("C");
  }

  static boolean isVenue(String disk) {
    return disk.startsWith("V");
  }

  /** Venue X1 is the process V01. */
  static String getVenueProcess(JsonNode leg) {
    return leg.get("venue").asText().replace("X", "V0");
  }

  /** Accepts a request, an outcome or a ledger line. */
  static String formatKey(JsonNode group) {
    return String.join(
        " ",
        group.get("account").asText(),
        group.path("tradeDate").asText("undated"),
        group.get(group.has("id") ? "id" : "groupId").asText());
  }

  static ObjectNode createRequest(String id, String account) {
    ObjectNode request = CliCluster.JSON.createObjectNode().put("id", id).put("account", account);
    request.put("timeoutMs", 1000).putArray("legs");
    return request;
  }

  static void addLeg(ObjectNode request, int venue, String symbol, int quantity, String price) {
    ((ArrayNode) request.get("legs"))
        .addObject()
        .put("venue", "X" + venue)
        .put("symbol", symbol)
        .put("side", "BUY")
        .put("quantity", quantity)
        .put("limitPrice", price);
  }

  void markDisksCurrent(List<String> processes) {
    disks.clear();
    disks.put(HOST_DISK, new DiskState(version, version));
    processes.forEach(name -> disks.put(name, new DiskState(version, version)));
  }

  List<ReportedGroup> listRequiredGroups() {
    return groupsByKey.values().stream().filter(group -> group.fidelity != Fidelity.LOST).toList();
  }

  /** Returns whether a disk proves that {@code group} existed, so that it is served or stopped. */
  boolean hasEvidence(ReportedGroup group) {
    return hasEvidence(group.version, OperatorModel::isNode)
        || (group.isCommitted() && !listLegsInLedgers(group).isEmpty());
  }

  boolean hasEvidence(Control control) {
    return control.kind() == ControlKind.KILL_SWITCH
        ? getWholeVersion(OperatorModel::isNode) >= control.version()
        : hasEvidence(control.version(), disk -> true);
  }

  boolean hasEvidenceOfEverything() {
    return listRequiredGroups().stream().allMatch(this::hasEvidence)
        && controls.stream().allMatch(this::hasEvidence);
  }

  /**
   * Lowers the fidelity of each group to what the disks and a backup of {@code backupVersion} hold.
   *
   * @return the lowest version that lost a leg or a group, or {@code Integer.MAX_VALUE}
   */
  int degradeGroups(int backupVersion) {
    int exactVersion = Math.max(backupVersion, getWholeVersion(OperatorModel::isNode));
    int firstLostVersion = Integer.MAX_VALUE;
    for (ReportedGroup group : listRequiredGroups()) {
      if (group.version > exactVersion) {
        group.requiredLegs.retainAll(group.isCommitted() ? listLegsInLedgers(group) : List.of());
        if (group.requiredLegs.size() == group.outcome.get("legs").size()) {
          group.fidelity = Fidelity.ALL_LEGS;
        } else {
          group.fidelity = group.requiredLegs.isEmpty() ? Fidelity.LOST : Fidelity.SOME_LEGS;
          if (group.isCommitted()) {
            firstLostVersion = Math.min(firstLostVersion, group.version);
          }
        }
      }
    }
    return firstLostVersion;
  }

  /** Removes and returns the controls that no disk and no backup of {@code backupVersion} holds. */
  List<Control> removeLostControls(int backupVersion) {
    int shardVersion = Math.max(backupVersion, getWholeVersion(OperatorModel::isNode));
    int configVersion = Math.max(shardVersion, getWholeVersion(HOST_DISK::equals));
    List<Control> lostControls =
        controls.stream()
            .filter(
                control ->
                    control.version()
                        > (control.kind() == ControlKind.KILL_SWITCH
                            ? shardVersion
                            : configVersion))
            .toList();
    controls.removeAll(lostControls);
    return lostControls;
  }

  private List<JsonNode> listLegsInLedgers(ReportedGroup group) {
    return group.requiredLegs.stream()
        .filter(leg -> disks.get(getVenueProcess(leg)).wholeVersion() >= group.version)
        .toList();
  }

  private boolean hasEvidence(int expectedVersion, Predicate<String> isSelected) {
    return disks.keySet().stream()
        .filter(isSelected)
        .anyMatch(disk -> disks.get(disk).evidenceVersion() >= expectedVersion);
  }

  private int getWholeVersion(Predicate<String> isSelected) {
    return disks.keySet().stream()
        .filter(isSelected)
        .mapToInt(disk -> disks.get(disk).wholeVersion())
        .max()
        .orElseThrow();
  }
}
