package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.harness.audit.ClusterAudit;
import io.leglock.operations.Polling;
import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A real cluster with FIX gateways, and the tokens of two traders with one account each. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class TradingFixture {
  static final int OWN_ACCOUNT = 7;
  static final int OTHER_ACCOUNT = 8;
  static final Leg BUY_LEG = new Leg(0, 1, Side.BUY, 10, 10_025);
  static final Leg SELL_LEG = new Leg(1, 2, Side.SELL, 10, 9_975);
  static final Leg UNFILLABLE_LEG = new Leg(1, 2, Side.BUY, 10, 1);

  /** The refusals that a busy machine can cause at any time. */
  static final String TRANSIENT_REFUSAL =
      "(?s).*(OVERLOADED|VENUE_UNAVAILABLE|NO_QUORUM|START_TIMEOUT).*";

  CliCluster cluster;
  String ownToken;
  String otherToken;

  @BeforeAll
  void startCluster(@TempDir Path root) {
    cluster = new CliCluster(root);
    cluster.runCommand("cluster up --fix " + CliCluster.SIZE_OPTIONS);
    ownToken = cluster.runCommand("token create own --accounts A0007");
    otherToken = cluster.runCommand("token create other --accounts A0008");
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  static Group createGroup(int account, String id) {
    return new Group(new GroupId(account, id), List.of(BUY_LEG, SELL_LEG));
  }

  ProcessConfig getNode(String name) {
    return cluster.directory.readConfig().getProcess(name);
  }

  private static void readEvents(StoredLedger ledger, Consumer<LedgerEvent> eventConsumer) {
    try {
      ledger.readEvents(eventConsumer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Asserts that the venue ledgers executed each leg of {@code group} exactly once. */
  void assertExecutedOnce(Group group) {
    List<Integer> legIndexes = new ArrayList<>();
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          legIndexes.clear();
          for (StoredLedger ledger : ClusterAudit.listLocalLedgers(cluster.directory)) {
            readEvents(
                ledger,
                event -> {
                  if (event.event() == LockEvent.EXECUTED
                      && event.order().id().equals(group.id())) {
                    event.order().legs().forEach(leg -> legIndexes.add(leg.index()));
                  }
                });
          }
          return legIndexes.size() < group.legs().size() ? "executed legs: " + legIndexes : null;
        });
    assertThat(legIndexes).doesNotHaveDuplicates().hasSameSizeAs(group.legs());
  }
}
