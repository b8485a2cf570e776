package io.leglock.gateway.stream;

import io.leglock.client.RequestFailedException;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.feed.FeedEntry;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedMark;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.FeedTailPage;
import io.leglock.protocol.message.client.FeedTailQuery;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Shards in memory, which answer the feed queries when told to. */
final class ModelShards implements ShardClient {
  private static final int PAGE_GROUPS = 200;
  private static final List<Leg> LEGS =
      List.of(new Leg(0, 1, Side.BUY, 10, 100), new Leg(1, 2, Side.SELL, 10, 100));

  record Query(int shard, ClientRequest request, CompletableFuture<ClientReply> reply) {}

  static final class Shard {
    final List<FinalGroup> outcomes = new ArrayList<>();
    int durableCount;
    long feedOffset;
    long sourceId = 1;
    boolean isAvailable = true;
  }

  final List<Shard> shards;
  final List<Query> openQueries = new ArrayList<>();
  final List<Integer> droppedEpochDays = new ArrayList<>();
  long queryCount;
  long archiveReadCount;

  private long outcomeCount;

  ModelShards(int shardCount) {
    shards = Stream.generate(Shard::new).limit(shardCount).toList();
  }

  /** Applies an outcome, which is not durable yet. Its sequence number is also its time. */
  FinalGroup addOutcome(int shard, int account, LocalDate tradeDate, int fillCount) {
    long sequence = ++outcomeCount;
    FinalGroup outcome =
        new FinalGroup(
            sequence,
            new Group(new GroupId(account, shard + "-" + sequence), LEGS).withTradeDate(tradeDate),
            Outcome.ofCommit(Collections.nCopies(fillCount, new Fill(0, 1, 100)))
                .withProvenance(new Provenance(sequence, new Submitter("desk", 1))));
    shards.get(shard).outcomes.add(outcome);
    return outcome;
  }

  FeedMark syncShard(int index) {
    Shard shard = shards.get(index);
    shard.durableCount = shard.outcomes.size();
    return new FeedMark(index, shard.sourceId, shard.feedOffset + shard.durableCount);
  }

  /** Loses what no archive has synced, as a power loss that damages the end of every log does. */
  void loseUnsyncedOutcomes(int index) {
    Shard shard = shards.get(index);
    shard.outcomes.subList(shard.durableCount, shard.outcomes.size()).clear();
    shard.sourceId++;
  }

  void dropTradeDate(LocalDate tradeDate) {
    droppedEpochDays.add(TradeDates.toEpochDay(tradeDate));
  }

  @Override
  public CompletableFuture<ClientReply> sendQuery(
      int shard, LongFunction<ClientRequest> queryFactory) {
    Query query = new Query(shard, queryFactory.apply(++queryCount), new CompletableFuture<>());
    openQueries.add(query);
    return query.reply();
  }

  void answerQueries() {
    List.copyOf(openQueries).forEach(this::answerQuery);
  }

  void answerQuery(Query query) {
    if (!shards.get(query.shard()).isAvailable) {
      return;
    }
    openQueries.remove(query);
    try {
      query
          .reply()
          .complete(
              query.request() instanceof FeedQuery pageQuery
                  ? readPage(pageQuery)
                  : readTail((FeedTailQuery) query.request()));
    } catch (RequestFailedException e) {
      query.reply().completeExceptionally(e);
    }
  }

  void failQuery(Query query) {
    openQueries.remove(query);
    query
        .reply()
        .completeExceptionally(
            new RequestFailedException(ErrorCode.NO_QUORUM, query.shard(), "no leader"));
  }

  private FeedPage readPage(FeedQuery query) {
    if (droppedEpochDays.contains(query.filter().epochDay())) {
      throw FeedHub.createDropFailure(query.filter().epochDay());
    }
    archiveReadCount++;
    syncShard(query.shard());
    Shard shard = shards.get(query.shard());
    int startIndex = toIndex(shard, query.position());
    int endIndex = Math.min(startIndex + PAGE_GROUPS, shard.outcomes.size());
    return new FeedPage(
        query.requestId(),
        shard.feedOffset + endIndex,
        endIndex == shard.outcomes.size(),
        encodeEntries(shard, startIndex, endIndex, query.filter()));
  }

  private FeedTailPage readTail(FeedTailQuery query) {
    Shard shard = shards.get(query.shard());
    int startIndex = shard.outcomes.size();
    if (query.durablePosition() == FeedTailQuery.END) {
      syncShard(query.shard());
    } else {
      startIndex =
          toIndex(
              shard,
              query.sourceId() == shard.sourceId ? query.position() : query.durablePosition());
    }
    int endIndex = Math.min(startIndex + PAGE_GROUPS, shard.outcomes.size());
    return new FeedTailPage(
        query.requestId(),
        shard.sourceId,
        shard.feedOffset + shard.durableCount,
        shard.feedOffset + endIndex,
        query.droppedDateCount() == droppedEpochDays.size()
            ? List.of()
            : List.copyOf(droppedEpochDays),
        encodeEntries(shard, startIndex, endIndex, FeedFilter.ALL));
  }

  private static int toIndex(Shard shard, long position) {
    long index = position == 0 ? 0 : position - shard.feedOffset;
    if (index < 0 || index > shard.outcomes.size()) {
      throw new RequestFailedException(ErrorCode.INVALID, "position " + position + " is invalid");
    }
    return (int) index;
  }

  private FeedEntries encodeEntries(Shard shard, int startIndex, int endIndex, FeedFilter filter) {
    Encoder out = new Encoder();
    for (int index = startIndex; index < endIndex; index++) {
      FinalGroup outcome = shard.outcomes.get(index);
      if (isSelected(filter, outcome)) {
        FeedEntry.writeGroup(out, shard.feedOffset + index, outcome);
      }
    }
    return FeedEntries.copyOf(out);
  }

  boolean isSelected(FeedFilter filter, FinalGroup outcome) {
    GroupId id = outcome.group().id();
    return filter.accounts().contains(id.account())
        && outcome.sequence() >= filter.sinceMs()
        && (filter.epochDay() == TradeDates.NONE || filter.epochDay() == id.epochDay())
        && !droppedEpochDays.contains(id.epochDay());
  }

  static int parseShard(FinalGroup outcome) {
    String id = outcome.group().id().text();
    return Integer.parseInt(id.substring(0, id.indexOf('-')));
  }
}
