package io.leglock.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.LeglockClient;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.FeedMark;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each reader gets its outcomes once and in order, whatever is lost, delayed, paused or moved. */
class StreamFaultTest extends StreamFixture {
  private static final int ACCOUNT_COUNT = 6;
  private static final int STEP_COUNT = 20_000;
  private static final LocalDate TRADE_DATE = LocalDate.of(2027, 1, 8);

  private Random random;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void deliversEachOutcomeExactlyOnce(long seed) {
    random = new Random(seed);
    for (long bufferBytes : List.of(12L << 10, 400L << 10, 64L << 20)) {
      FeedHub hub = createHub(bufferBytes);
      new Gateway(hub);
      new Gateway(hub);
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step % (STEP_COUNT / 10) == 0) {
        addReader();
      }
      nowNs += random.nextLong(TimeUnit.MILLISECONDS.toNanos(2));
      advanceShard(random.nextInt(SHARD_COUNT));
      injectFault();
      answerSomeQueries();
      pollActors();
      deliverSomeMessages();
    }
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      shards.syncShard(shard);
    }
    gateways.forEach(gateway -> gateway.hasLease = true);
    readers.forEach(reader -> reader.subscription.resume());
    runFor(6_000);

    for (Reader reader : readers) {
      assertThat(reader.failure).isNull();
      assertThat(reader.batches).last().matches(batch -> batch.atEnd());
      assertThat(reader.outcomes).isNotEmpty();
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        assertHasOutcomes(reader, shard);
      }
    }
    assertThat(shards.archiveReadCount).isPositive();
  }

  private void assertHasOutcomes(Reader reader, int shard) {
    FeedFilter filter = reader.filter.restrictAccounts(AccountSet.of(reader.grant.accounts()));
    assertThat(
            reader.outcomes.stream()
                .filter(outcome -> ModelShards.parseShard(outcome) == shard)
                .map(FinalGroup::sequence)
                .toList())
        .isEqualTo(
            shards.shards.get(shard).outcomes.stream()
                .filter(outcome -> shards.isSelected(filter, outcome))
                .map(FinalGroup::sequence)
                .toList());
  }

  private void addReader() {
    int account = random.nextInt(ACCOUNT_COUNT);
    AccountRange accounts =
        random.nextInt(3) == 0 ? AccountRange.ALL : new AccountRange(account, account);
    FeedFilter filter =
        new FeedFilter(
            AccountSet.ALL,
            random.nextInt(4) == 0 ? random.nextInt(1_000) : 0,
            random.nextInt(4) == 0 ? TradeDates.toEpochDay(TRADE_DATE) : TradeDates.NONE);
    new Reader(selectFrom(gateways), accounts, LeglockClient.FIRST_CURSOR, filter);
  }

  private void advanceShard(int shard) {
    shards.addOutcome(
        shard,
        random.nextInt(ACCOUNT_COUNT),
        random.nextBoolean() ? TRADE_DATE : null,
        random.nextInt(200) == 0 ? 10_000 : 2);
    if (random.nextInt(3) == 0) {
      FeedMark mark = shards.syncShard(shard);
      Gateway gateway = selectFrom(gateways);
      deliveries.add(() -> gateway.service.onShardMessage(mark, nowNs));
    }
  }

  private void injectFault() {
    switch (random.nextInt(1_000)) {
      case 0, 1, 2, 3, 4, 5 -> shards.loseUnsyncedOutcomes(random.nextInt(SHARD_COUNT));
      case 6, 7 -> selectFrom(readers).moveTo(selectFrom(gateways));
      case 8, 9 -> selectFrom(readers).subscription.pause();
      case 10, 11, 12 -> selectFrom(readers).subscription.resume();
      case 13 -> selectFrom(gateways).hasLease = false;
      case 14, 15, 16, 17 -> selectFrom(gateways).hasLease = true;
      default -> {}
    }
  }

  private void answerSomeQueries() {
    for (ModelShards.Query query : List.copyOf(shards.openQueries)) {
      int choice = random.nextInt(500);
      if (choice == 0) {
        shards.failQuery(query);
      } else if (choice < 200) {
        shards.answerQuery(query);
      }
    }
  }

  /** Loses, duplicates and reorders a few. */
  private void deliverSomeMessages() {
    while (!deliveries.isEmpty() && random.nextInt(20) != 0) {
      int choice = random.nextInt(1_000);
      Runnable delivery = deliveries.remove(choice == 0 ? random.nextInt(deliveries.size()) : 0);
      if (choice == 1) {
        deliveries.add(delivery);
      }
      if (choice != 2) {
        delivery.run();
      }
    }
  }

  private <T> T selectFrom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
