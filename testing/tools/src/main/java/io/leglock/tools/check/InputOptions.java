package io.leglock.tools.check;

import io.leglock.checker.input.InputFiles;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.partition.AuditInput;
import io.leglock.harness.audit.ClusterAudit;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The ledgers and histories that a command reads. */
final class InputOptions {
  @Option(
      names = "--ledger",
      paramLabel = "PATH",
      arity = "1..*",
      description = "Exported ledgers: JSON Lines files, or directories of *.jsonl files.")
  private List<Path> ledgers = new ArrayList<>();

  @Option(
      names = "--history",
      paramLabel = "PATH",
      arity = "1..*",
      description =
          "Client histories: binary or JSON Lines files, or directories of *.history and *.jsonl files.")
  private List<Path> histories = new ArrayList<>();

  void requireBothKinds(@Nullable ClusterDirectory cluster) {
    if (histories.isEmpty() || (ledgers.isEmpty() && cluster == null)) {
      throw new IllegalArgumentException("check needs --history, and either --ledger or --dir");
    }
  }

  /** Returns a filter without the dates that the ledgers of {@link #openInputs} have dropped. */
  Predicate<GroupKey> createDateFilter(List<StoredLedger> storedLedgers) throws IOException {
    Set<LocalDate> droppedDates = new HashSet<>();
    for (StoredLedger ledger : ledgers.isEmpty() ? storedLedgers : List.<StoredLedger>of()) {
      ledger
          .readDroppedEpochDays()
          .forEach(epochDay -> droppedDates.add(LocalDate.ofEpochDay(epochDay)));
    }
    if (!droppedDates.isEmpty()) {
      System.err.println(
          "leglock: skipping "
              + droppedDates.size()
              + " dropped trade dates; to audit them, pass their exports with --ledger");
    }
    return key -> !droppedDates.contains(key.tradeDate());
  }

  /** Reads {@code storedLedgers} unless {@code --ledger} was given. */
  List<AuditInput> openInputs(List<StoredLedger> storedLedgers, @Nullable ClusterDirectory cluster)
      throws IOException {
    List<String> venueNames =
        cluster == null ? List.of() : cluster.readConfig().toCatalog().manifest().listVenueNames();
    for (Path ledger : ledgers) {
      venueNames = venueNames.isEmpty() ? InputFiles.readVenueNames(ledger) : venueNames;
    }
    List<AuditInput> inputs = new ArrayList<>();
    for (Path history : histories) {
      inputs.addAll(InputFiles.openHistories(history, venueNames));
    }
    for (Path ledger : ledgers) {
      inputs.addAll(InputFiles.openLedgers(ledger, venueNames));
    }
    if (ledgers.isEmpty() && cluster != null) {
      inputs.addAll(ClusterAudit.openLedgers(storedLedgers, 0, cluster.readMarkets()));
    }
    return inputs;
  }
}
