package io.leglock.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.access.Role;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.LimitRefusal;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.paxos.Ballot;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardStateTest {
  private static final long TIME_MS = 1_800_000_000_000L;
  private static final Submitter SUBMITTER = new Submitter("desk", 7, OrderDetails.ofTag("tag"));
  private static final Encoded<Outcome> FILLS =
      Encoded.of(Outcome.ofCommit(List.of(new Fill(0, 1, 1), new Fill(1, 1, 1))));

  private final ShardArchive archive = ArchiveStore.createInMemory().openArchive(0);
  private final ShardState state = new ShardState(archive, 4, new Metrics());

  @Test
  void appliesACommitFromAnotherTermAsAbort() {
    applyCommands(1, createBegin("a", 0, 1));
    applyCommands(2, new Command.DecideCommit(0, FILLS));
    assertThat(archive.find(new GroupId(0, "a")).outcome())
        .isEqualTo(
            Outcome.ofAbort(AbortReason.of(AbortCode.LEADER_CHANGED))
                .withProvenance(new Provenance(TIME_MS, SUBMITTER)));
  }

  @Test
  void keepsTheFirstDecision() {
    applyCommands(1, createBegin("a", 0, 1), new Command.DecideCommit(0, FILLS));
    applyCommands(2, new Command.DecideAbort(0, AbortReason.of(AbortCode.LEADER_CHANGED)));
    assertThat(state.getGroups().listOpenGroups())
        .extracting(OpenGroup::getPhase)
        .containsExactly(OpenGroup.Phase.COMMIT_DECIDED);
    assertThat(archive.getSize()).isZero();
  }

  @Test
  void replayingTheLogAfterASnapshotArchivesNothingTwice() {
    applyCommands(
        1,
        createBegin("a", 0, 1),
        createBegin("b", 1, 2),
        new Command.DecideCommit(0, FILLS),
        new Command.JoinBallot(0, new Ballot(1, 1, -5), Verdict.COMMIT),
        new Command.SetHalted(ShardState.ALL_ACCOUNTS, true, 3),
        new Command.RecordHaltCall(new Halt(ShardState.ALL_ACCOUNTS, Long.MAX_VALUE)),
        new Command.RecordHaltChange(ShardState.ALL_ACCOUNTS, true, "risk"));
    byte[] snapshot = state.encodeSnapshot();
    Command outcome = new Command.RecordOutcome(0, null);
    applyCommands(1, outcome);

    ShardState restored = new ShardState(archive, 4, new Metrics());
    restored.restoreSnapshot(snapshot);
    restored.applyEntry(
        new Encoder().write(new CommandBatch(1, TIME_MS, List.of(outcome))).toByteArray());
    assertThat(archive.getSize()).isOne();
    assertThat(restored.getControls().getHaltHistory().listChanges())
        .hasSize(1)
        .isEqualTo(state.getControls().getHaltHistory().listChanges());
    assertThat(restored.getControls().listHalts())
        .containsExactly(new Halt(ShardState.ALL_ACCOUNTS, 3));
    assertThat(
            restored
                .getControls()
                .copyHaltCalls()
                .findHaltId(new Halt(ShardState.ALL_ACCOUNTS, Long.MAX_VALUE)))
        .isEqualTo(3);
    assertThat(restored.getControls().getLastHaltId()).isEqualTo(3);
    assertThat(restored.encodeSnapshot()).isEqualTo(state.encodeSnapshot());
  }

  @Test
  void snapshotKeepsHaltOwnersAndRefusals() {
    applyCommands(
        1,
        new Command.SetHalted(1, true, 1, Role.TRADER),
        new Command.SetHalted(2, true, 2),
        createRefusal(1, 5));

    ShardState restored = new ShardState(archive, 4, new Metrics());
    restored.restoreSnapshot(state.encodeSnapshot());

    assertThat(restored.getControls().getHaltOwner(1)).isEqualTo(Role.TRADER);
    assertThat(restored.getControls().getHaltOwner(2)).isEqualTo(Role.ADMIN);
    assertThat(restored.getControls().getRefusals().listRefusals(account -> true))
        .containsExactly(createRefusal(1, 5).refusal());
  }

  @Test
  void floodOfOneAccountEvictsOnlyItsOwnRefusals() {
    RefusalTable refusals = state.getControls().getRefusals();
    int otherCount = RefusalTable.MAX_RECORD_COUNT - 10;
    for (int index = 0; index < 1_000; index++) {
      applyCommands(1, createRefusal(0, index));
    }
    assertThat(refusals.listRefusals(account -> true))
        .hasSize(RefusalTable.MAX_RECORDS_PER_ACCOUNT);
    for (int account = 1; account <= otherCount; account++) {
      applyCommands(1, createRefusal(account, 0), createRefusal(0, 1_000 + account));
    }

    assertThat(refusals.listRefusals(account -> account != 0)).hasSize(otherCount);
    assertThat(refusals.listRefusals(account -> account == 0))
        .hasSize(10)
        .endsWith(createRefusal(0, 1_000 + otherCount).refusal());
  }

  @Test
  void floodOfOneAuthorEvictsOnlyItsOwnHaltChanges() {
    applyCommands(1, new Command.RecordHaltChange(2, true, "risk"));
    for (int index = 0; index < 10_010; index++) {
      applyCommands(1, new Command.RecordHaltChange(1, index % 2 == 0, "desk"));
    }

    List<HaltChange> changes = state.getControls().getHaltHistory().listChanges();
    assertThat(changes).hasSize(10_000);
    assertThat(changes.get(0).author()).isEqualTo("risk");
  }

  private static Command.RecordRefusal createRefusal(int account, long unixTimeMs) {
    return new Command.RecordRefusal(
        new LimitRefusal(
            new GroupId(account, "a"), ErrorCode.LIMIT_EXCEEDED, "detail", "desk", unixTimeMs, 1));
  }

  @Test
  void rejectsASnapshotWhoseOutcomesAreMissingFromTheArchive() {
    applyCommands(
        1,
        createBegin("a", 0, 1),
        new Command.DecideAbort(0, AbortReason.of(AbortCode.START_TIMEOUT)));
    ShardState restored =
        new ShardState(ArchiveStore.createInMemory().openArchive(0), 4, new Metrics());
    assertThatThrownBy(() -> restored.restoreSnapshot(state.encodeSnapshot()))
        .hasMessageContaining("covers 1 outcomes, but the archive has 0");
  }

  private void applyCommands(int term, Command... commands) {
    byte[] entry =
        new Encoder().write(new CommandBatch(term, TIME_MS, List.of(commands))).toByteArray();
    state.applyEntry(entry);
  }

  private static Command createBegin(String id, int firstVenue, int secondVenue) {
    return new Command.Begin(
        Encoded.of(
            new Group(
                new GroupId(0, id),
                List.of(
                    new Leg(firstVenue, 0, Side.BUY, 1, 1),
                    new Leg(secondVenue, 0, Side.SELL, 1, 1)))),
        Encoded.of(SUBMITTER));
  }
}
