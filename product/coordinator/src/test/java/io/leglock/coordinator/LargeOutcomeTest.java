package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.StatusReply;
import io.leglock.protocol.message.replica.ArchivePage;
import io.leglock.protocol.message.replica.ArchiveRequest;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.storage.archive.ArchiveStore;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stored outcomes with many fills reach every reader, in pages of bounded size. */
class LargeOutcomeTest {
  private static final int GROUP_COUNT = 300;
  private static final int MAX_PAGE_BYTES = 600 << 10;
  private static final Grant GRANT = new Grant("desk", List.of(AccountRange.ALL), false);
  private static final List<Long> SEQUENCES = LongStream.range(0, GROUP_COUNT).boxed().toList();

  private final ScriptedShard script = new ScriptedShard();

  @Test
  void boundsFeedPages() {
    storeGroups(GROUP_COUNT, 1_000);
    List<Long> sequences = new ArrayList<>();
    FeedPage page = new FeedPage(1, 0, false, List.of());
    while (!page.atEnd()) {
      script.shard.readFeed(
          script.createRequester(),
          GRANT,
          new FeedQuery(1, 0, page.nextPosition(), 0, TradeDates.NONE));
      page = takePage(ScriptedShard.CLIENT, FeedPage.class);
      page.groups().forEach(group -> sequences.add(group.sequence()));
    }
    assertThat(sequences).isEqualTo(SEQUENCES);
  }

  @Test
  void boundsReplayPages() {
    storeGroups(GROUP_COUNT, 1_000);
    List<Long> sequences = new ArrayList<>();
    for (long position = ReplayRequest.FIRST_PAGE; position < GROUP_COUNT; ) {
      script.receiveFrom(0, new ReplayRequest(0, 1, 0, position));
      ReplayPage page = takePage(Address.ofVenue(0), ReplayPage.class);
      page.executions().forEach(execution -> sequences.add(execution.sequence()));
      position = page.nextPosition();
    }
    assertThat(sequences).isEqualTo(SEQUENCES);
  }

  @Test
  void boundsArchivePages() {
    storeGroups(GROUP_COUNT, 1_000);
    Address peer = Address.ofCoordinator(1, 0);
    long firstOffset =
        ArchiveStore.createInMemory().openArchive(0).findPartition(TradeDates.NONE).getEndOffset();
    script.shard.onNodeMessage(
        peer, new ArchiveRequest(0, TradeDates.NONE, firstOffset, 256 << 10));
    assertThat(takePage(peer, ArchivePage.class).records()).isNotEmpty();
  }

  @Test
  void appliesAndServesALoggedOutcomeAbove16Mib() {
    storeGroups(1, 2_200_000);
    script.shard.readStatus(script.createRequester(), new GroupId(7, "id-0"));
    StatusReply reply = (StatusReply) script.takeMessages(ScriptedShard.CLIENT).get(0);
    assertThat(reply.outcome().fills().size()).isEqualTo(4_400_000);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/oversized-outcome-stops-nodes.md: a reply is one message",
      withExceptions = AssertionError.class)
  void keepsTheStatusOfALoggedOutcomeWithinTheBacklogOfAClient() {
    applyCommands(decideWideCommit(0, 2_100_000));
    applyCommands(List.of(new Command.RecordOutcome(0, null), new Command.Settle(0)));
    script.electLeader().commitLog();

    script.shard.readStatus(script.createRequester(), new GroupId(7, "id-0"));

    Message reply = script.takeMessages(ScriptedShard.CLIENT).get(0);
    assertThat(new Encoder().write(reply).getLength()).isLessThan(32 << 20);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/oversized-outcome-stops-nodes.md: a snapshot is one frame",
      withExceptions = AssertionError.class)
  void keepsTheSnapshotOfAnEarlierLeadersOpenGroupsWithinAFrame() {
    for (int sequence = 0; sequence < 420; sequence++) {
      applyCommands(decideWideCommit(sequence, 10_000));
    }

    assertThat(script.shard.lifecycle.takeSnapshot().data().length).isLessThan(64 << 20);
  }

  /** Returns the commands of a COMMIT decision whose fills take over 16 bytes each. */
  private static List<Command> decideWideCommit(int sequence, int fillCount) {
    Fill fill = new Fill(0, Long.MAX_VALUE / fillCount, Long.MAX_VALUE / 2);
    return List.of(
        new Command.Begin(
            Encoded.of(ScriptedShard.createGroup(7, "id-" + sequence)),
            Encoded.of(ScriptedShard.SUBMITTER)),
        new Command.DecideCommit(
            sequence, Encoded.of(Outcome.ofCommit(Collections.nCopies(fillCount, fill)))));
  }

  private void applyCommands(List<Command> commands) {
    script.shard.lifecycle.apply(
        new Encoder().write(new CommandBatch(0, script.unixTimeMs, commands)).toByteArray());
  }

  /** Applies an earlier leader's groups, which alternate between three archive partitions. */
  private void storeGroups(int groupCount, int fillsPerLeg) {
    Leg leg = new Leg(0, 1, Side.BUY, fillsPerLeg, 10_000);
    List<Fill> fills = new ArrayList<>(Collections.nCopies(fillsPerLeg, new Fill(0, 1, 10_000)));
    fills.addAll(Collections.nCopies(fillsPerLeg, new Fill(1, 1, 10_000)));
    for (int sequence = 0; sequence < groupCount; sequence++) {
      Group group =
          new Group(new GroupId(7, "id-" + sequence), List.of(leg, leg))
              .withTradeDate(sequence % 5 < 3 ? null : LocalDate.of(2027, 1, sequence % 5));
      List<Command> commands =
          List.of(
              new Command.Begin(Encoded.of(group), Encoded.of(ScriptedShard.SUBMITTER)),
              new Command.DecideCommit(sequence, Encoded.of(Outcome.ofCommit(fills))),
              new Command.RecordOutcome(sequence, null),
              new Command.Settle(sequence));
      applyCommands(commands);
    }
    script.electLeader().commitLog();
  }

  private <T extends Message> T takePage(Address receiver, Class<T> type) {
    script.commitLog();
    T page = type.cast(script.takeMessages(receiver).get(0));
    assertThat(new Encoder().write(page).getLength()).isLessThan(MAX_PAGE_BYTES);
    return page;
  }
}
