package io.leglock.gateway.stream;

import static io.leglock.client.LeglockClient.FIRST_CURSOR;
import static io.leglock.client.LeglockClient.LATEST_CURSOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.FeedBatch;
import io.leglock.client.FeedCursor;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedMark;
import io.leglock.protocol.message.client.FeedPage;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeedStreamTest extends StreamFixture {
  private static final LocalDate TRADE_DATE = LocalDate.of(2027, 1, 8);

  private final FeedHub hub = createHub(64 << 20);
  private final Gateway gateway = new Gateway(hub);

  @Test
  void readsNothingWithoutASubscriber() {
    commitOutcome(0, 1);
    runFor(1_000);
    assertThat(shards.queryCount).isZero();

    Reader reader = followAccount(gateway, 1, FIRST_CURSOR);
    runFor(100);
    assertThat(reader.outcomes).hasSize(1);
    assertThat(metrics.getGauge("feed_streams")).hasValue(1);
    reader.subscription.close();
    runFor(6_000);

    assertThat(metrics.getGauge("feed_streams")).hasValue(0);
    assertThat(shards.openQueries).isEmpty();
  }

  @Test
  void readsEachTailOnceForAllThreadsAndReaders() {
    Gateway secondThread = new Gateway(hub);
    for (int account = 0; account < 100; account++) {
      followAccount(account % 2 == 0 ? gateway : secondThread, account, LATEST_CURSOR);
    }
    runFor(100);
    IntStream.range(0, 100).forEach(account -> commitOutcome(account % SHARD_COUNT, account));
    runFor(10);

    assertThat(readers).allSatisfy(reader -> assertThat(reader.outcomes).hasSize(1));
    assertThat(shards.openQueries).hasSize(SHARD_COUNT);
    assertThat(shards.archiveReadCount).isZero();
  }

  @Test
  void latestCursorStartsWithAnEmptyBatchAtTheEnd() {
    commitOutcome(0, 1);
    Reader reader = followAccount(gateway, 1, LATEST_CURSOR);
    runFor(100);
    assertThat(reader.batches)
        .containsExactly(new FeedBatch(List.of(), formatCursor(1, 0, 0), true));

    FinalGroup outcome = commitOutcome(1, 1);
    runFor(10);
    assertThat(reader.outcomes).containsExactly(outcome);
  }

  @Test
  void markReleasesAnOutcomeBeforeTheRepliesAreWrittenAndOnlyForItsSource() {
    Reader reader = followAccount(gateway, 1, LATEST_CURSOR);
    runFor(100);
    FinalGroup outcome = shards.addOutcome(0, 1, null, 2);
    runFor(100);
    gateway.service.onShardMessage(new FeedMark(0, 99, 1), nowNs);
    runFor(100);
    assertThat(reader.outcomes).isEmpty();

    gateway.service.onShardMessage(shards.syncShard(0), nowNs);
    gateway.service.onInputEnd(nowNs, /* hasCurrentLease= */ false);
    assertThat(deliveries).isEmpty();
    gateway.service.onInputEnd(nowNs, /* hasCurrentLease= */ true);
    deliverMessages();
    assertThat(reader.outcomes).containsExactly(outcome);
  }

  @Test
  void advancesTheCursorOfAnIdleAccount() {
    Reader reader = followAccount(gateway, 1, FIRST_CURSOR);
    runFor(100);
    commitOutcome(2, 7);
    runFor(1_200);

    assertThat(reader.outcomes).isEmpty();
    assertThat(reader.getCursor()).isEqualTo(formatCursor(0, 0, 1));
  }

  @Test
  void resumesARecentCursorFromTheBuffer() {
    followAccount(gateway, 2, LATEST_CURSOR);
    runFor(100);
    commitOutcome(0, 1);
    FinalGroup outcome = commitOutcome(0, 1);
    runFor(10);
    Reader reader = followAccount(gateway, 1, formatCursor(1, 0, 0));
    runFor(10);

    assertThat(reader.outcomes).containsExactly(outcome);
    assertThat(shards.archiveReadCount).isZero();
  }

  @Test
  void readersThatResumeTogetherShareTheReadsOfTheArchive() {
    IntStream.range(0, 10_000).forEach(index -> commitOutcome(0, index % 100));
    for (int account = 0; account < 100; account++) {
      followAccount(gateway, account, formatCursor(10L * account, 0, 0));
    }
    runFor(500);

    assertThat(readers).allMatch(reader -> reader.outcomes.size() >= 90);
    // One reader alone needs 50 pages.
    assertThat(shards.archiveReadCount).isLessThan(200);
  }

  @Test
  void pausedReaderGetsOneWindowAndDelaysNoOther() {
    Reader slowReader = followAccount(gateway, 1, LATEST_CURSOR);
    Reader fastReader = followAccount(gateway, 1, LATEST_CURSOR);
    runFor(100);
    slowReader.subscription.pause();
    for (int count = 0; count < 300; count++) {
      shards.addOutcome(0, 1, null, 10_000);
      shards.syncShard(0);
      runFor(20);
    }
    assertThat(fastReader.outcomes).hasSize(300);
    assertThat(slowReader.outcomes).isEmpty();

    slowReader.subscription.resume();
    slowReader.streams.poll(nowNs);
    assertThat(slowReader.outcomes).hasSizeBetween(1, 30);
    runFor(200);
    assertThat(slowReader.outcomes.equals(fastReader.outcomes)).isTrue();
    assertThat(slowReader.interruptions).isEmpty();
  }

  @Test
  void sendsNoOutcomeWithoutALease() {
    Reader reader = followAccount(gateway, 1, LATEST_CURSOR);
    runFor(100);
    gateway.hasLease = false;
    commitOutcome(0, 1);
    runFor(2_000);
    assertThat(reader.outcomes).isEmpty();
    assertThat(reader.interruptions).isNotEmpty();

    gateway.hasLease = true;
    runFor(10);
    assertThat(reader.outcomes).hasSize(1);
  }

  @Test
  void interruptionNamesWhyTheGatewaysRefuseTheClient() {
    Reader reader = followAccount(gateway, 1, FIRST_CURSOR);
    reader.streams.onGatewayChange(null, nowNs);
    reader.streams.onConnectionRefused("upgrade the client");
    runFor(2_500);

    assertThat(reader.interruptions)
        .hasSize(2)
        .allMatch(text -> text.endsWith("upgrade the client"));
  }

  @Test
  void filterCannotWidenTheGrant() {
    commitOutcome(0, 2);
    Reader reader =
        new Reader(
            gateway,
            new AccountRange(1, 1),
            FIRST_CURSOR,
            FeedFilter.ALL.withAccounts(AccountSet.ofAccount(2)));
    runFor(100);
    commitOutcome(0, 2);
    runFor(100);

    assertThat(reader.batches).last().matches(FeedBatch::atEnd);
    assertThat(reader.outcomes).isEmpty();
  }

  @Test
  void followsTheOtherShardsWhileOneIsUnavailable() {
    shards.shards.get(0).isAvailable = false;
    FinalGroup delayedOutcome = commitOutcome(0, 1);
    FinalGroup outcome = commitOutcome(1, 1);
    Reader reader = followAccount(gateway, 1, FIRST_CURSOR);
    runFor(4_000);
    assertThat(reader.outcomes).containsExactly(outcome);
    assertThat(reader.batches).noneMatch(FeedBatch::atEnd);
    assertThat(reader.interruptions).containsOnly("shard 0 is unavailable");

    shards.shards.get(0).isAvailable = true;
    runFor(100);
    assertThat(reader.outcomes).containsExactly(outcome, delayedOutcome);
    assertThat(reader.batches).last().matches(FeedBatch::atEnd);
  }

  @Test
  void skipsABufferedDateOnceItIsDropped() {
    Reader dateReader =
        new Reader(gateway, AccountRange.ALL, FIRST_CURSOR, FeedFilter.of(null, TRADE_DATE));
    runFor(100);
    shards.addOutcome(0, 1, TRADE_DATE, 2);
    FinalGroup outcome = commitOutcome(0, 1);
    runFor(10);
    shards.dropTradeDate(TRADE_DATE);
    Reader reader = followAccount(gateway, 1, FIRST_CURSOR);
    runFor(200);

    assertThat(reader.outcomes).containsExactly(outcome);
    assertThat(shards.archiveReadCount).isZero();
    assertThat(dateReader.failure.getCode()).isEqualTo(ErrorCode.TRADE_DATE_DROPPED);
  }

  @Test
  void recoveryEndsOpenStreamsAndRejectsEarlierCursors() {
    Reader openReader = followAccount(gateway, 1, FIRST_CURSOR);
    runFor(100);
    commitOutcome(0, 1);
    FinalGroup outcome = commitOutcome(0, 1);
    runFor(10);
    ModelShards.Shard shard = shards.shards.get(0);
    shard.outcomes.remove(0);
    shard.durableCount = 1;
    shard.feedOffset = FeedPage.MIN_RECOVERED_POSITION;
    shard.sourceId++;
    Reader resumingReader = followAccount(gateway, 1, formatCursor(1, 0, 0));
    Reader newReader = followAccount(gateway, 1, FIRST_CURSOR);
    runFor(500);

    assertThat(openReader.failure.getCode()).isEqualTo(ErrorCode.INVALID);
    assertThat(resumingReader.failure.getCode()).isEqualTo(ErrorCode.INVALID);
    assertThat(resumingReader.outcomes).isEmpty();
    assertThat(newReader.outcomes).containsExactly(outcome);
  }

  @Test
  void rejectsACursorFromBeforeARecoveryThatWaitsWithAFirstPage() {
    commitOutcome(0, 1);
    commitOutcome(0, 1);
    shards.shards.get(0).feedOffset = FeedPage.MIN_RECOVERED_POSITION;
    // One query is in flight while the other readers wait together.
    followAccount(gateway, 2, FIRST_CURSOR);
    followAccount(gateway, 3, FIRST_CURSOR);
    Reader resumingReader = followAccount(gateway, 1, formatCursor(2, 0, 0));
    followAccount(gateway, 2, FIRST_CURSOR);
    followAccount(gateway, 3, FIRST_CURSOR);
    runFor(500);

    assertThat(resumingReader.outcomes).isEmpty();
    assertThat(resumingReader.failure.getCode()).isEqualTo(ErrorCode.INVALID);
  }

  @Test
  void boundsTheQueryOfAFilterWithManyRanges() {
    FinalGroup outcome = commitOutcome(0, 2);
    commitOutcome(0, 3);
    AccountSet evenAccounts =
        AccountSet.of(
            IntStream.range(0, 20_000)
                .mapToObj(half -> new AccountRange(2 * half, 2 * half))
                .toList());
    CompletableFuture<FeedBatch> read =
        hub.readBatch(
            "desk", FIRST_CURSOR, FeedFilter.ALL.withAccounts(evenAccounts), Runnable::run);
    assertThat(shards.openQueries)
        .isNotEmpty()
        .allMatch(query -> new Encoder().write(query.request()).getLength() < 16 << 10);
    runFor(5);

    assertThat(read.getNow(null).groups()).containsExactly(outcome);
  }

  @Test
  void rejectsCursorsThatTheClusterNeverIssued() {
    followAccount(gateway, 1, "wrong");
    followAccount(gateway, 1, new FeedCursor("other").formatPositions(new long[SHARD_COUNT]));
    followAccount(gateway, 1, formatCursor(0, 5, 0));
    runFor(100);

    assertThat(readers)
        .extracting(reader -> reader.failure.getCode())
        .containsOnly(ErrorCode.INVALID);
  }

  @Test
  void pagedReadersShareTheBufferAndSeeEveryReportedOutcome() {
    String cursor = readBatches(FIRST_CURSOR, 1).get(0).cursor();
    runFor(10);
    long archiveReadCount = shards.archiveReadCount;
    FinalGroup outcome = shards.addOutcome(0, 1, null, 2);
    shards.syncShard(0);

    assertThat(readBatches(cursor, 200))
        .containsOnly(new FeedBatch(List.of(outcome), formatCursor(1, 0, 0), true));
    assertThat(shards.archiveReadCount).isEqualTo(archiveReadCount);
  }

  private List<FeedBatch> readBatches(String cursor, int readerCount) {
    List<CompletableFuture<FeedBatch>> reads = new ArrayList<>();
    for (int count = 0; count < readerCount; count++) {
      reads.add(hub.readBatch("desk", cursor, FeedFilter.ALL, Runnable::run));
    }
    assertThat(shards.openQueries).hasSizeLessThanOrEqualTo(2 * SHARD_COUNT);
    runFor(5);
    return reads.stream().map(read -> read.getNow(null)).toList();
  }

  private static String formatCursor(long... positions) {
    return new FeedCursor(CLUSTER_ID).formatPositions(positions);
  }
}
