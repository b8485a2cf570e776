package io.leglock.client;

import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.client.FeedPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Merges at most one page of each shard into a batch of bounded size. It asks the shards in rounds,
 * which grow while the pages are small. A shard whose page is not in the batch keeps its position.
 * It serves the gateways too, and is not a stable API.
 */
public final class FeedRead {
  /** No round starts once the batch has this size. */
  private static final long TARGET_BATCH_BYTES = 4 << 20;

  /** The pages of a round are discarded after the one that reaches this size. */
  private static final long MAX_BATCH_BYTES = 8 << 20;

  private static final int FIRST_ROUND_SIZE = 4;
  private static final int MAX_ROUND_SIZE = 64;

  /** Estimates of the size in JSON, which exceeds that on the wire and in the heap. */
  private static final int GROUP_BYTES = 200;

  private static final int LEG_BYTES = 150;
  private static final int FILL_BYTES = 40;

  private final List<FinalGroup> groups = new ArrayList<>();
  private final Queue<Integer> unreadShards;
  private final String clusterId;
  private final long[] positions;
  private final BiFunction<Integer, Long, CompletableFuture<FeedPage>> pageReader;
  private long batchBytes;
  private long maxPageBytes = 1;
  private int finishedShardCount;

  /** {@code pageReader} receives a shard and its position. */
  public FeedRead(
      String cursor,
      String clusterId,
      int shardCount,
      BiFunction<Integer, Long, CompletableFuture<FeedPage>> pageReader) {
    this.clusterId = clusterId;
    this.pageReader = pageReader;
    positions = FeedCursor.parsePositions(cursor, clusterId, shardCount);
    // The order changes with the cursor, so that busy shards cannot starve the others.
    List<Integer> shards = new ArrayList<>(IntStream.range(0, shardCount).boxed().toList());
    Collections.shuffle(shards, new Random(cursor.hashCode()));
    unreadShards = new ArrayDeque<>(shards);
  }

  public CompletableFuture<FeedBatch> readBatch() {
    return readRound(FIRST_ROUND_SIZE);
  }

  private CompletableFuture<FeedBatch> readRound(long roundSize) {
    if (unreadShards.isEmpty() || batchBytes >= TARGET_BATCH_BYTES) {
      return CompletableFuture.completedFuture(
          new FeedBatch(
              groups,
              FeedCursor.formatPositions(clusterId, positions),
              finishedShardCount == positions.length));
    }
    Map<Integer, CompletableFuture<FeedPage>> pagesByShard = new LinkedHashMap<>();
    while (pagesByShard.size() < roundSize && !unreadShards.isEmpty()) {
      int shard = unreadShards.remove();
      pagesByShard.put(shard, pageReader.apply(shard, positions[shard]));
    }
    return CompletableFuture.allOf(pagesByShard.values().toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            unused -> {
              pagesByShard.forEach((shard, page) -> addPage(shard, page.join()));
              long fittingPageCount = 1 + (TARGET_BATCH_BYTES - batchBytes) / maxPageBytes;
              return readRound(Math.min(Math.min(4 * roundSize, MAX_ROUND_SIZE), fittingPageCount));
            });
  }

  private void addPage(int shard, FeedPage page) {
    if (batchBytes >= MAX_BATCH_BYTES) {
      return;
    }
    List<FinalGroup> pageGroups = page.groups();
    long pageBytes = pageGroups.stream().mapToLong(FeedRead::estimateBytes).sum();
    batchBytes += pageBytes;
    maxPageBytes = Math.max(maxPageBytes, pageBytes);
    groups.addAll(pageGroups);
    positions[shard] = page.nextPosition();
    finishedShardCount += page.atEnd() ? 1 : 0;
  }

  private static long estimateBytes(FinalGroup entry) {
    return GROUP_BYTES
        + (long) LEG_BYTES * entry.group().legs().size()
        + (long) FILL_BYTES * entry.outcome().fills().size();
  }
}
