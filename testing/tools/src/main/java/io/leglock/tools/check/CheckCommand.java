package io.leglock.tools.check;

import io.leglock.checker.Checker;
import io.leglock.checker.model.AuditSettings;
import io.leglock.harness.audit.ClusterAudit;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Audits a run in one process. Its subcommands spread an audit over many hosts. */
@Command(
    name = "check",
    description = "Audits ledgers and client histories against the promises P1 to P5.",
    sortOptions = false,
    subcommands = {
      CheckServeCommand.class,
      CheckSendCommand.class,
      CheckMergeCommand.class,
      ExportHistoryCommand.class
    })
public final class CheckCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      paramLabel = "DIRECTORY",
      description =
          "A cluster directory. It supplies the TTL, the replica placement and, without --ledger, the ledgers.")
  private @Nullable Path root;

  @Mixin private final InputOptions inputs = new InputOptions();
  @Mixin private final AuditOptions audit = new AuditOptions();
  @Mixin private final ReportOptions report = new ReportOptions();

  @Override
  public Integer call() throws IOException {
    ClusterDirectory cluster = root == null ? null : new ClusterDirectory(root);
    inputs.requireBothKinds(cluster);
    AuditSettings settings = audit.readSettings(cluster);
    List<StoredLedger> ledgers = cluster == null ? List.of() : ClusterAudit.listLedgers(cluster);
    return report.publishReport(
        settings,
        Checker.audit(
            inputs.openInputs(ledgers, cluster),
            inputs.createDateFilter(ledgers),
            settings,
            audit.getResources()),
        null);
  }
}
