package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.StatusReply;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.paxos.Ballot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups keep their own state in the rings of a {@link ScriptedShard}, which have four rows. */
class GroupRowsTest {
  /** Zeroes a factor of komihash 5.0, so the hash of a UUID ignores its low 64 bits. */
  private static final long COLLIDING_HIGH_BITS = 0x01d2ee0ae40a48dcL;

  private static final int COLLIDING_GROUP_COUNT = 4;

  private final ScriptedShard script = createLeaderWithUnkeyedHash();

  /** The groups that were submitted, by sequence number. */
  private final List<Group> groups = new ArrayList<>();

  @Test
  void reusedRowKeepsNothingOfItsEarlierGroup() {
    for (int sequence = 0; sequence < 15; sequence++) {
      beginGroups(1);
      if (sequence % 2 == 0) {
        script.submitGroup(groups.get(sequence));
      }
      receiveVote(0, sequence);
      script.commitLog();
      assertThat(takeConfirmedSequences()).isEmpty();

      receiveVote(1, sequence);
      script.commitLog();
      acknowledgeExecution(0, sequence);
      assertThat(takeOutcomes()).hasSize(2 - sequence % 2).containsOnly(createCommit(sequence));
      acknowledgeExecution(1, sequence);
      script.discardMessages();
    }
  }

  @Test
  void lateAnswersAndTimersDoNotChangeTheNextGroupOfARow() {
    beginGroups(4);
    IntStream.range(0, 4).forEach(this::abortGroup);
    script.advanceTime(40);
    script.answerLogons();
    beginGroups(1);

    receiveVote(0, 0);
    receiveVote(1, 0);
    script.receiveFrom(1, new Resolved(0, 0, Verdict.ABORT, 0));
    script.advanceTime(20);
    script.commitLog();

    assertThat(takeConfirmedSequences()).isEmpty();
    assertThat(takeOutcomes()).isEmpty();
    assertCommits(4);
  }

  @Test
  void overflowRowsKeepTheirFillsWhileTheArrayGrows() {
    for (int sequence = 0; sequence < 14; sequence++) {
      beginGroups(1);
      receiveVote(1, sequence);
    }

    for (int sequence = 13; sequence >= 0; sequence--) {
      assertCommits(sequence);
      assertThat(readStatus(sequence)).isEqualTo(createStatus(sequence, createCommit(sequence)));
    }
  }

  @ParameterizedTest
  @MethodSource("listRemovalOrders")
  void findsEachCollidingIdAfterAnyRemovals(List<Integer> removalOrder) {
    beginCollidingGroups();
    List<Integer> openSequences = new ArrayList<>(removalOrder);

    for (Integer removedSequence : removalOrder) {
      abortGroup(removedSequence);
      openSequences.remove(removedSequence);

      for (int sequence : openSequences) {
        assertThat(readStatus(sequence)).isEqualTo(createStatus(sequence, null));
      }
      script.shard.readStatus(script.createRequester(), createCollidingGroup(99).id());
      assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.NOT_FOUND);
    }

    beginGroup(createCollidingGroup(99));
    assertCommits(COLLIDING_GROUP_COUNT);
  }

  @Test
  void resubmissionJoinsOnlyItsOwnCollidingId() {
    beginCollidingGroups();

    script.submitGroup(groups.get(1));
    script.submitGroup(new Group(groups.get(2).id(), groups.get(1).legs()));
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.CONFLICT);

    decideCommit(1);
    acknowledgeExecution(0, 1);
    assertThat(takeOutcomes()).containsExactly(createCommit(1), createCommit(1));
    assertCommits(2);
  }

  @Test
  void newLeaderFindsInheritedCollidingIds() {
    beginCollidingGroups();
    IntStream.range(0, COLLIDING_GROUP_COUNT).forEach(this::decideCommit);
    takeOver(/* installsSnapshot= */ false);

    for (int sequence : List.of(1, 3, 0, 2)) {
      script.submitGroup(groups.get(sequence));
      acknowledgeExecution(0, sequence);
      acknowledgeExecution(1, sequence);
      assertThat(takeOutcomes()).containsExactly(createCommit(sequence));
    }
  }

  /** Sequence numbers 4 to 12 are in overflow rows, and {@code sequence % 3} gives the phase. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newLeaderFinishesEachPhaseInOverflowRows(boolean installsSnapshot) {
    beginGroups(13);
    // The free ring row gives sequence 4 another row index after a takeover or a snapshot.
    abortGroup(0);
    List.of(1, 2, 4, 5, 7, 8, 10, 11).forEach(this::decideCommit);
    List.of(2, 5, 8, 11).forEach(sequence -> acknowledgeExecution(0, sequence));
    Ballot ballot = new Ballot(2, 1, 99);
    script.receiveFrom(1, new Prepare(0, 7, ballot));
    script.commitLog();

    takeOver(installsSnapshot);

    assertThat(takeConfirmedSequences()).containsExactly(1L, 4L, 7L, 10L);
    assertThat(script.takeVenueMessages(1))
        .filteredOn(Execution.class::isInstance)
        .containsExactlyElementsOf(Stream.of(2, 5, 8, 11).map(this::createExecution).toList());
    script.receiveFrom(1, new Prepare(0, 7, new Ballot(1, 1, 99)));
    assertThat(script.takeVenueMessages(1))
        .containsExactly(new BallotReply(0, 7, Acceptor.COMMIT_DECIDED.promise(ballot), false));
    Outcome abort =
        Outcome.ofAbort(AbortReason.of(AbortCode.LEADER_CHANGED))
            .withProvenance(ScriptedShard.PROVENANCE);
    for (int sequence = 1; sequence < 13; sequence++) {
      if (sequence % 3 != 0) {
        acknowledgeExecution(0, sequence);
        acknowledgeExecution(1, sequence);
      }
      assertThat(readStatus(sequence))
          .isEqualTo(createStatus(sequence, sequence % 3 == 0 ? abort : createCommit(sequence)));
    }
  }

  @Test
  void newLeaderReusesTheSequenceNumbersOfLostBegins() {
    beginGroups(5);
    IntStream.range(0, 5).forEach(this::decideCommit);
    script.submitGroup(createGroup(0, "lost"));
    script.advanceTime(1);

    takeOver(/* installsSnapshot= */ false);
    beginGroups(1);

    assertCommits(5);
    assertThat(readStatus(5)).isEqualTo(createStatus(5, createCommit(5)));
  }

  @Test
  void newLeaderInheritsAnUndecidedGroupAtAVenueThatItsConfigLacks() {
    Leg leg = new Leg(ScriptedShard.VENUE_COUNT, 1, Side.BUY, 1, 1);
    groups.add(new Group(new GroupId(0, "a"), List.of(leg, createGroup(0, "a").legs().get(0))));
    Command begin =
        new Command.Begin(Encoded.of(groups.get(0)), Encoded.of(ScriptedShard.SUBMITTER));
    script.shard.lifecycle.onLeadershipLost();
    script.shard.lifecycle.apply(
        new Encoder().write(new CommandBatch(1, script.unixTimeMs, List.of(begin))).toByteArray());

    script.startNextTerm();
    script.advanceTime(100);
    script.answerLogon(0, script.term, new ShardProgress(1, 0));
    script.answerLogons();
    // The leader waits 300 ms for the logon of the missing venue.
    script.advanceTime(200);
    script.commitLog();

    assertThat(((StatusReply) readStatus(0)).outcome().abortReason())
        .isEqualTo(AbortReason.of(AbortCode.LEADER_CHANGED));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void abortingInheritedGroupsAddsNoSessionBudget(int inheritedCount) {
    beginGroups(inheritedCount);
    script.windowLimit = 10;
    takeOver(/* installsSnapshot= */ false);
    script.advanceTime(200);
    script.answerLogons();

    beginGroups(12);

    // Each group sets aside two messages, and new groups may use 95% of windowLimit.
    assertThat(IntStream.range(inheritedCount, groups.size()).mapToObj(this::readStatus))
        .filteredOn(reply -> !(reply instanceof Rejection))
        .hasSize(4);
  }

  static Stream<List<Integer>> listRemovalOrders() {
    Stream<List<Integer>> orders = Stream.of(List.of());
    for (int length = 0; length < COLLIDING_GROUP_COUNT; length++) {
      orders =
          orders.flatMap(
              prefix ->
                  IntStream.range(0, COLLIDING_GROUP_COUNT)
                      .filter(sequence -> !prefix.contains(sequence))
                      .mapToObj(
                          sequence ->
                              Stream.concat(prefix.stream(), Stream.of(sequence)).toList()));
    }
    return orders;
  }

  private static ScriptedShard createLeaderWithUnkeyedHash() {
    ScriptedShard shard = new ScriptedShard();
    shard.lane.idHasher = GroupKey::computeHash;
    return shard.electLeader();
  }

  private static Group createCollidingGroup(int index) {
    return createDistinctGroup(new UUID(COLLIDING_HIGH_BITS, index).toString(), index);
  }

  private static Group createDistinctGroup(String id, int index) {
    return new Group(
        new GroupId(0, id),
        List.of(new Leg(0, 1, Side.BUY, 100, 20_000 + index), new Leg(1, 2, Side.SELL, 100, 1)));
  }

  /** Every third sequence number has more fills than a row stores inline. */
  private static List<Fill> createFills(int venue, int sequence) {
    int fillCount = sequence % 3 == 1 ? 20 : 1;
    return IntStream.range(0, fillCount)
        .mapToObj(index -> new Fill(venue, 100 / fillCount, 10_000 + 100L * sequence + index))
        .toList();
  }

  private static Outcome createCommit(int sequence) {
    return Outcome.ofCommit(
            Stream.of(0, 1).flatMap(venue -> createFills(venue, sequence).stream()).toList())
        .withProvenance(ScriptedShard.PROVENANCE);
  }

  private Execution createExecution(int sequence) {
    return new Execution(
        0, sequence, groups.get(sequence).toVenueOrder(1), createFills(1, sequence));
  }

  private StatusReply createStatus(int sequence, Outcome outcome) {
    return new StatusReply(1, groups.get(sequence), outcome);
  }

  private void beginCollidingGroups() {
    IntStream.range(0, COLLIDING_GROUP_COUNT)
        .forEach(index -> beginGroup(createCollidingGroup(index)));
    assertThat(groups)
        .extracting(group -> group.id().computeHash())
        .containsOnly(createCollidingGroup(99).id().computeHash());
  }

  /** Every fifth group has a longer encoding than a row stores inline. */
  private void beginGroups(int groupCount) {
    for (int count = 0; count < groupCount; count++) {
      int sequence = groups.size();
      String format = sequence % 5 == 0 ? "%064d" : "%d";
      beginGroup(createDistinctGroup(format.formatted(sequence), sequence));
    }
  }

  private void beginGroup(Group group) {
    groups.add(group);
    script.submitGroup(group);
    script.commitLog();
    script.discardMessages();
  }

  private void receiveVote(int venue, int sequence) {
    script.receiveFrom(venue, new Vote(0, sequence, null, createFills(venue, sequence)));
  }

  private void decideCommit(int sequence) {
    receiveVote(0, sequence);
    receiveVote(1, sequence);
    script.commitLog();
  }

  private void abortGroup(int sequence) {
    script.receiveFrom(
        1, new Vote(0, sequence, new AbortReason(AbortCode.VENUE_REFUSED, 1, 1), List.of()));
    script.commitLog();
    assertThat(takeOutcomes()).singleElement().matches(outcome -> !outcome.isCommitted());
  }

  private void acknowledgeExecution(int venue, int sequence) {
    script.receiveFrom(venue, new Resolved(0, sequence, Verdict.COMMIT, script.getFirstEpoch()));
    script.commitLog();
  }

  private void assertCommits(int sequence) {
    decideCommit(sequence);
    acknowledgeExecution(0, sequence);
    acknowledgeExecution(1, sequence);
    assertThat(takeOutcomes()).containsExactly(createCommit(sequence));
  }

  private void takeOver(boolean installsSnapshot) {
    script.shard.lifecycle.onLeadershipLost();
    if (installsSnapshot) {
      byte[] snapshot = script.shard.lifecycle.takeSnapshot().data();
      byte[] reusedBuffer = snapshot.clone();
      script.shard.lifecycle.installSnapshot(reusedBuffer);
      Arrays.fill(reusedBuffer, (byte) 0xFF);
      assertThat(script.shard.lifecycle.takeSnapshot().data()).isEqualTo(snapshot);
    }
    script.discardMessages();
    script.electLeader().advanceTime(1);
    script.commitLog();
  }

  private Message readStatus(int sequence) {
    script.shard.readStatus(script.createRequester(), groups.get(sequence).id());
    List<Message> replies = script.takeConfirmedReplies();
    assertThat(replies).hasSize(1);
    return replies.get(0);
  }

  private List<Long> takeConfirmedSequences() {
    return script.takeVenueMessages(0).stream()
        .filter(Confirm.class::isInstance)
        .map(message -> ((Confirm) message).sequence())
        .toList();
  }

  private List<Outcome> takeOutcomes() {
    return script.takeMessages(CLIENT).stream()
        .filter(SubmitReply.class::isInstance)
        .map(reply -> ((SubmitReply) reply).outcome())
        .toList();
  }
}
