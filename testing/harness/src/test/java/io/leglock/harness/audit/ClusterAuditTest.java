package io.leglock.harness.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.ClusterSpec;
import io.leglock.operations.Provisioner;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterAuditTest {
  @Test
  void listsOnlyTheOwnerOfAPathThatVenuesOnOtherHostsShare(@TempDir Path root) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    ClusterSpec spec = new ClusterSpec();
    Provisioner.provisionLocal(directory, spec);
    Path dataPath = Files.createDirectories(root.resolve("data/V01/ledger")).getParent();
    Files.writeString(dataPath.resolve("identity"), "formatVersion=3\nname=V01\n");
    Files.createSymbolicLink(root.resolve("data/V00"), dataPath);

    assertThat(ClusterAudit.listLocalLedgers(directory))
        .extracting(StoredLedger::getVenueName)
        .containsExactly("V01");
  }
}
