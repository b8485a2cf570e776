package io.leglock.tools.check;

import io.leglock.cli.ClusterOption;
import io.leglock.harness.audit.ClusterAudit;
import io.leglock.harness.audit.LedgerExporter;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Reads the venues' ledgers from disk. */
@Command(name = "ledger", description = "Reads the ledgers of the venues.")
public final class LedgerCommand {
  @Spec private @Nullable CommandSpec spec;

  @Command(
      name = "export",
      description =
          "Prints every ledger on this host as JSON Lines, whether the venues run or not.")
  void exportLedgers(@Mixin ClusterOption cluster) throws IOException {
    CommandSpec command = Objects.requireNonNull(spec);
    ClusterDirectory directory = cluster.getDirectory();
    List<Path> ledgers = ClusterAudit.listLocalLedgers(directory);
    if (ledgers.isEmpty()) {
      throw new IOException(directory.root() + " has no ledger: no venue has run on this host");
    }
    int venueCount = directory.readConfig().venues().size();
    if (ledgers.size() < venueCount) {
      command
          .commandLine()
          .getErr()
          .printf(
              "leglock: only %d of %d venues have a ledger on this host%n",
              ledgers.size(), venueCount);
    }
    try (Writer out = CheckedOutput.open(command)) {
      LedgerExporter.exportLedgers(ledgers, directory.readMarkets(), out);
    }
  }
}
