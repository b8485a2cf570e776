package io.leglock.coordinator;

import static io.leglock.coordinator.CreditShards.AMOUNT_PER_LOT;
import static io.leglock.coordinator.CreditShards.PRICE_TICKS;
import static io.leglock.coordinator.CreditShards.SHARD_COUNT;
import static io.leglock.coordinator.CreditShards.createLimit;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.credit.CreditLimit;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.ShardControls;
import io.leglock.protocol.message.replica.CreditReport;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CreditLimitTest {
  private static final String COMMITTED = "COMMITTED";
  private static final String REFUSED = "LIMIT_EXCEEDED";
  private static final long NOW_MS = ScriptedShard.PROVENANCE.decidedAtMs();
  private static final int TODAY = (int) TimeUnit.MILLISECONDS.toDays(NOW_MS);
  private static final CreditLimit LIMIT = createLimit(90, 0);

  private final CreditShards shards = new CreditShards();
  private final ScriptedShard first = shards.scripts.get(0);

  @BeforeEach
  void setLimit() {
    shards.setLimits(LIMIT);
  }

  @Test
  void commitsEachShareWithoutAMessageAndNothingMore() {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(shards.tradeGroup(shard, shards.createGroup(shard, 30))).isEqualTo(COMMITTED);
    }
    assertThat(shards.sentMessages).isEmpty();
    assertThat(shards.tradeLots(1, 1)).isEqualTo(REFUSED);
    assertThat(shards.tradeGroup(1, shards.createGroup(5, 1_000))).isEqualTo(COMMITTED);
  }

  @Test
  void asksRarelyOnceTheLimitIsUsedUp() {
    assertThat(shards.tradeLots(0, 90)).isEqualTo(COMMITTED);
    shards.sentMessages.clear();
    for (int count = 0; count < 400; count++) {
      assertThat(shards.tradeLots(1, 1)).isEqualTo(REFUSED);
    }
    assertThat(shards.sentMessages)
        .as("a request and a reply for each peer, four times")
        .hasSizeLessThanOrEqualTo(16);
  }

  @Test
  void commitsTheWholeLimitInTwoLargeGroups() {
    assertThat(shards.tradeLots(2, 91)).isEqualTo(REFUSED);
    assertThat(shards.tradeLots(2, 50)).isEqualTo(COMMITTED);
    assertThat(shards.tradeLots(1, 41)).isEqualTo(REFUSED);
    assertThat(shards.tradeLots(0, 40)).isEqualTo(COMMITTED);
    assertThat(sumUsedAmounts()).isEqualTo(LIMIT.maxAmount());
  }

  @Test
  void commitsOneOfTwoConcurrentGroupsThatDoNotBothFit() {
    shards.scripts.get(1).submitGroup(shards.createGroup(0, 60));
    shards.scripts.get(2).submitGroup(shards.createGroup(0, 60));
    assertThat(List.of(shards.awaitResult(1), shards.awaitResult(2)))
        .containsExactlyInAnyOrder(COMMITTED, REFUSED);
  }

  @Test
  void abortsASellWhoseFillsExceedTheLimit() {
    shards.sellTicks = 6 * PRICE_TICKS;
    assertThat(shards.tradeLots(0, 30)).isEqualTo("ABORTED LIMIT_EXCEEDED");
    shards.sellTicks = PRICE_TICKS;
    assertThat(shards.tradeLots(1, 90)).isEqualTo(COMMITTED);
  }

  @Test
  void countsACommitThatIsProposedAndNotApplied() {
    shards.sellTicks = 3 * PRICE_TICKS;
    first.submitGroup(shards.createGroup(0, 8));
    first.submitGroup(shards.createGroup(0, 8));
    first.commitLog();
    shards.answerVenueMessages(first);
    first.commitLog();
    assertThat(sumUsedAmounts()).isEqualTo(16 * AMOUNT_PER_LOT);
  }

  @Test
  void refundsAnInheritedCommitThatTheVenuesAbort() {
    first.submitGroup(shards.createGroup(0, 30));
    first.commitLog();
    shards.answerVenueMessages(first);
    first.commitLog();
    first.shard.lifecycle.installSnapshot(first.shard.lifecycle.takeSnapshot().data());
    first.discardMessages();
    first.electLeader().discardMessages();
    assertThat(sumUsedAmounts()).isEqualTo(30 * AMOUNT_PER_LOT);

    shards.venueVerdict = Verdict.ABORT;
    runSteps(300);
    shards.venueVerdict = Verdict.COMMIT;
    assertThat(shards.tradeLots(1, 90)).isEqualTo(COMMITTED);
  }

  @Test
  void findsCreditWhoseReportWasLost() {
    shards.isDelivered = message -> message.shard() != 2;
    assertThat(shards.tradeLots(2, 90)).isEqualTo("OVERLOADED");
    shards.scripts.forEach(ScriptedShard::electLeader);
    shards.isDelivered = message -> true;
    assertThat(shards.tradeLots(1, 90)).isEqualTo(COMMITTED);
  }

  @Test
  void reportsNoTransferThatAnElectionLoses() {
    first.submitGroup(shards.createGroup(0, 90));
    shards.runStep(first);
    for (ScriptedShard donor : shards.scripts.subList(1, SHARD_COUNT)) {
      shards.sendLocalMessages(donor);
      donor.electLeader();
    }
    assertThat(shards.sentMessages).allMatch(report -> ((CreditReport) report).givenTotal() == 0);
    assertThat(shards.awaitResult(0)).isEqualTo(COMMITTED);
    assertThat(shards.tradeLots(1, 1)).isEqualTo(REFUSED);
  }

  @Test
  void countsEarlierGroupsOfEveryShardUnderALowerLimit() {
    assertThat(shards.tradeLots(0, 30)).isEqualTo(COMMITTED);
    shards.setLimits(createLimit(36, NOW_MS));
    assertThat(shards.tradeLots(1, 7)).isEqualTo(REFUSED);
    assertThat(shards.tradeLots(2, 6)).isEqualTo(COMMITTED);
    shards.setLimits(createLimit(40, NOW_MS));
    assertThat(shards.tradeLots(1, 4)).isEqualTo(COMMITTED);
  }

  @Test
  void commitsNothingOnANewLeaderThatLacksTheLowerLimit() {
    shards.setLimits(createLimit(30, NOW_MS));
    assertThat(shards.tradeLots(1, 10)).isEqualTo(COMMITTED);
    CreditShards.setLimits(first, LIMIT);
    first.electLeader();
    assertThat(shards.tradeLots(0, 25)).isEqualTo("OVERLOADED");
  }

  @Test
  void appliesEveryLimitOfAnAccount() {
    shards.setLimits(
        LIMIT, new CreditLimit("each", AccountSet.ALL, true, "USD", 60 * AMOUNT_PER_LOT, 0, 0));
    assertThat(shards.tradeLots(0, 61)).isEqualTo(REFUSED);
    assertThat(shards.tradeLots(0, 60)).isEqualTo(COMMITTED);
    assertThat(shards.tradeGroup(1, shards.createGroup(1, 31))).isEqualTo(REFUSED);
    assertThat(shards.tradeGroup(2, shards.createGroup(5, 60))).isEqualTo(COMMITTED);
  }

  @Test
  void transfersCreditAfterTheFirstAccountHasLeftASharedLimit() {
    assertThat(shards.tradeLots(0, 40)).isEqualTo(COMMITTED);
    AccountSet others = AccountSet.of(List.of(new AccountRange(1, 4)));
    shards.setLimits(new CreditLimit("desk", others, false, "USD", LIMIT.maxAmount(), 0, 0));
    assertThat(shards.tradeGroup(0, shards.createGroup(1, 51))).isEqualTo(REFUSED);
    assertThat(shards.tradeGroup(0, shards.createGroup(1, 50))).isEqualTo(COMMITTED);
  }

  @Test
  void refusesACurrencyWithoutALimit() {
    shards.setLimits(new CreditLimit("euro", AccountSet.ALL, true, "EUR", 1L << 50, 0, 0));
    assertThat(shards.tradeLots(0, 1)).isEqualTo(REFUSED);
  }

  @Test
  void countsEachDateSeparatelyAndUndatedGroupsOnTheirDay() {
    assertThat(shards.tradeLots(0, 90)).isEqualTo(COMMITTED);
    assertThat(tradeOnDate(TODAY, 1)).isEqualTo(REFUSED);
    assertThat(tradeOnDate(TODAY + 4, 90)).isEqualTo(COMMITTED);
    assertThat(tradeOnDate(TODAY + 5, 1)).isEqualTo(REFUSED);
  }

  @Test
  void prunesOldDatesAndNeverReopensThem() {
    for (int day = 0; day <= 12; day++) {
      first.unixTimeMs = NOW_MS + TimeUnit.DAYS.toMillis(day);
      assertThat(shards.tradeLots(0, 30)).isEqualTo(COMMITTED);
    }
    assertThat(first.shard.lifecycle.state.getCredit().getCounterCount()).isEqualTo(12);
    first.unixTimeMs = NOW_MS;
    assertThat(shards.tradeLots(0, 1)).isEqualTo(REFUSED);
  }

  @Test
  void prunesDatesThatAreNoLongerUsableAtTheCounterLimit() {
    shards.setLimits(
        IntStream.range(0, 10_000)
            .mapToObj(
                index ->
                    new CreditLimit("each" + index, AccountSet.ALL, true, "USD", 1L << 50, 0, 0))
            .toArray(CreditLimit[]::new));
    for (int day = 0; day < 8; day++) {
      first.unixTimeMs = NOW_MS + TimeUnit.DAYS.toMillis(day);
      for (int account = 0; account < 4; account++) {
        assertThat(shards.tradeGroup(0, shards.createGroup(account, 1))).isEqualTo(COMMITTED);
      }
    }
    first.shard.lifecycle.installSnapshot(first.shard.lifecycle.takeSnapshot().data());
    first.electLeader().commitLog();
    first.discardMessages();

    assertThat(first.shard.lifecycle.state.getCredit().getCounterCount()).isEqualTo(200_000);
    assertThat(shards.tradeGroup(0, shards.createGroup(4, 1))).isEqualTo(REFUSED);
    assertThat(tradeOnDate(TODAY + 3, 1)).isEqualTo(COMMITTED);
  }

  @Test
  void countsTheOutcomesThatARecoveryRestoresOnce() {
    List<Fill> fills = List.of(new Fill(0, 70, PRICE_TICKS), new Fill(1, 70, PRICE_TICKS));
    FinalGroup lost =
        new FinalGroup(
            5,
            shards.createGroup(0, 70),
            Outcome.ofCommit(fills).withProvenance(ScriptedShard.PROVENANCE));
    assertThat(shards.tradeLots(1, 10)).isEqualTo(COMMITTED);
    for (ScriptedShard script : shards.scripts) {
      List<FinalGroup> groups = script.equals(first) ? List.of(lost) : List.of();
      script.unixTimeMs += shards.scripts.indexOf(script);
      sendRecoveryRequest(script, null);
      RecoveryChange change = new RecoveryChange(ShardControls.NONE, groups, List.of(), List.of());
      sendRecoveryRequest(script, change);
      sendRecoveryRequest(script, change);
      CommandBatch resume =
          new CommandBatch(script.term, NOW_MS, List.of(new Command.SetStop(null)));
      script.shard.lifecycle.apply(new Encoder().write(resume).toByteArray());
      script.electLeader().commitLog();
      script.discardMessages();
    }
    runSteps(10);

    assertThat(shards.tradeLots(2, 11)).isEqualTo(REFUSED);
    assertThat(shards.tradeLots(1, 10)).isEqualTo(COMMITTED);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void staysWithinTheLimitAndReachesItThroughElectionsAndLostAndRepeatedReports(long seed) {
    Random random = new Random(seed);
    shards.isDelivered = message -> random.nextBoolean();
    for (int step = 0; step < 1_500; step++) {
      ScriptedShard script = shards.scripts.get(random.nextInt(SHARD_COUNT));
      shards.venueVerdict = random.nextInt(4) == 0 ? Verdict.COMMIT : Verdict.ABORT;
      int action = random.nextInt(40);
      if (action == 0) {
        script.electLeader();
      } else if (action < 4) {
        script.submitGroup(shards.createGroup(random.nextInt(5), random.nextInt(1, 50)));
      } else if (action < 20 && !shards.sentMessages.isEmpty()) {
        shards.deliverMessage(shards.sentMessages.get(random.nextInt(shards.sentMessages.size())));
      } else {
        shards.runStep(script);
      }
      assertThat(sumUsedAmounts()).isLessThanOrEqualTo(LIMIT.maxAmount());
    }
    shards.isDelivered = message -> true;
    shards.venueVerdict = Verdict.COMMIT;
    runSteps(1_200);
    shards.scripts.forEach(ScriptedShard::discardMessages);
    long unusedLots = (LIMIT.maxAmount() - sumUsedAmounts()) / AMOUNT_PER_LOT;
    if (unusedLots > 0) {
      assertThat(shards.tradeLots(random.nextInt(SHARD_COUNT), unusedLots)).isEqualTo(COMMITTED);
    }
    assertThat(shards.tradeLots(random.nextInt(SHARD_COUNT), 1)).isEqualTo(REFUSED);
  }

  private String tradeOnDate(int epochDay, long lots) {
    return shards.tradeGroup(
        0, shards.createGroup(0, lots).withTradeDate(LocalDate.ofEpochDay(epochDay)));
  }

  private void runSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      shards.scripts.forEach(shards::runStep);
    }
  }

  private static void sendRecoveryRequest(ScriptedShard script, RecoveryChange change) {
    script.shard.onRecoveryRequest(
        script.createRequester(),
        new RecoveryRequest(1, 0, change == null, change, Long.MAX_VALUE, List.of()));
    script.commitLog();
  }

  private long sumUsedAmounts() {
    long counterId = LIMIT.computeCounterId(0, TODAY);
    return shards.scripts.stream()
        .mapToLong(script -> script.shard.lifecycle.state.getCredit().getUsedAmount(counterId))
        .sum();
  }
}
