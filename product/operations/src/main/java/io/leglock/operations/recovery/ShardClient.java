package io.leglock.operations.recovery;

import io.leglock.client.LeglockClient;
import io.leglock.client.RequestFailedException;
import io.leglock.operations.ClusterException;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.RecoveryFragment;
import io.leglock.protocol.message.client.RecoveryReply;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.ShardControls;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads one shard's outcomes, and writes to it while it is stopped. Each method blocks. */
public record ShardClient(Sender client, int index) {
  /** The signature of {@link LeglockClient#sendRecoveryRequest}. */
  public interface Sender {
    CompletableFuture<RecoveryReply> sendRecoveryRequest(
        int shard, LongFunction<RecoveryRequest> requestFactory);
  }

  /** A request stays under its frame limit with a change or a fragment of this size. */
  private static final int MAX_CHANGE_BYTES = 13 << 10;

  /** Each batch waits for a sync of the shard's log. A lane applies one within milliseconds. */
  private static final int MAX_BATCH_BYTES = 160 << 10;

  /** The fragments of one batch. */
  private static final int MAX_OPEN_FRAGMENTS = MAX_BATCH_BYTES / MAX_CHANGE_BYTES + 1;

  private static final int MAX_FRAGMENTED_ATTEMPTS = 5;

  private static final int MAX_BATCH_IDS = 160;

  /** Reads the shard's state. Its {@code nextPosition} is the outcome count. */
  RecoveryReply readState() {
    return sendRequest(false, null, List.of());
  }

  Set<Integer> readDroppedEpochDays() {
    return readState().controls().listDroppedEpochDays();
  }

  /** Passes on the outcomes that the shard had at the call, in feed order. */
  void readOutcomes(Consumer<List<FinalGroup>> pageConsumer) {
    RecoveryReply state = readState();
    readPages(
        state.feedOffset(),
        0,
        state.nextPosition(),
        page -> pageConsumer.accept(page.decodeGroups()));
  }

  /**
   * Passes on the stored bytes of the outcomes between two positions, which a state with {@code
   * feedOffset} had. The shard reads the next page while {@code pageConsumer} runs.
   */
  void readPages(
      long feedOffset, long startPosition, long endPosition, Consumer<FeedEntries> pageConsumer) {
    CompletableFuture<RecoveryReply> nextPage = requestPage(startPosition, endPosition);
    for (long position = startPosition; nextPage != null; ) {
      RecoveryReply reply = awaitReply(nextPage);
      if (reply.feedOffset() != feedOffset || reply.nextPosition() <= position) {
        throw createHistoryError();
      }
      position = reply.nextPosition();
      nextPage = requestPage(position, endPosition);
      pageConsumer.accept(reply.page());
    }
  }

  ClusterException createHistoryError() {
    return new ClusterException(
        "shard %d was recovered or rolled back during the read: repeat the command"
            .formatted(index));
  }

  private @Nullable CompletableFuture<RecoveryReply> requestPage(long position, long endPosition) {
    return position < endPosition
        ? client.sendRecoveryRequest(
            index, requestId -> RecoveryRequest.ofPage(requestId, index, position, endPosition))
        : null;
  }

  /** Passes on the replies that have the archived and the open groups of {@code ids}. */
  void readGroups(List<GroupId> ids, Consumer<RecoveryReply> replyConsumer) {
    for (int start = 0; start < ids.size(); ) {
      List<GroupId> batch = ids.subList(start, Math.min(ids.size(), start + MAX_BATCH_IDS));
      RecoveryReply reply = sendRequest(false, null, batch);
      replyConsumer.accept(reply);
      start += reply.answeredIdCount();
    }
  }

  /** Returns the IDs of the groups that have no outcome, by sequence number. */
  Map<Long, GroupId> stopShard() {
    return sendRequest(true, null, List.of()).openGroups().stream()
        .collect(Collectors.toMap(FinalGroup::sequence, open -> open.group().id()));
  }

  /**
   * Writes {@code groups}, and reads them back unless each has added an outcome. Returns those
   * whose ID the shard has for another instance, and throws if one is missing.
   */
  List<FinalGroup> writeOutcomes(List<FinalGroup> groups) {
    if (groups.isEmpty()) {
      return List.of();
    }
    List<FinalGroup> repeatedGroups = new ArrayList<>();
    if (groups.size() > 1
        && new Encoder().writeList(groups).toByteArray().length > MAX_BATCH_BYTES) {
      repeatedGroups.addAll(writeOutcomes(groups.subList(0, groups.size() / 2)));
      repeatedGroups.addAll(writeOutcomes(groups.subList(groups.size() / 2, groups.size())));
      return repeatedGroups;
    }
    // The reply to a lookup omits the controls. One that follows the change only causes the reads.
    CompletableFuture<RecoveryReply> earlierState =
        startRequest(false, null, List.of(groups.get(0).group().id()));
    RecoveryChange change = new RecoveryChange(ShardControls.NONE, groups, List.of(), List.of());
    if (applyChange(change).nextPosition()
        == awaitReply(earlierState).nextPosition() + groups.size()) {
      return List.of();
    }
    Map<GroupId, FinalGroup> storedById = new HashMap<>();
    Set<GroupId> openIds = new HashSet<>();
    readGroups(
        groups.stream().map(group -> group.group().id()).toList(),
        reply -> {
          reply.groups().forEach(stored -> storedById.put(stored.group().id(), stored));
          reply.openGroups().forEach(open -> openIds.add(open.group().id()));
        });
    for (FinalGroup group : groups) {
      GroupId id = group.group().id();
      FinalGroup stored = storedById.get(id);
      if (stored == null ? !openIds.contains(id) : group.completes(stored)) {
        throw new ClusterException(
            "shard %d did not store group \"%s\": repeat the command".formatted(index, id.text()));
      }
      if (stored == null || isOtherInstance(stored, group)) {
        repeatedGroups.add(group);
      }
    }
    return repeatedGroups;
  }

  /** After a rollback of the venues too, another instance can have the same sequence number. */
  private static boolean isOtherInstance(FinalGroup stored, FinalGroup group) {
    return (stored.sequence() == group.sequence()
            && (stored.isRebuilt()
                || group.isRebuilt()
                || stored.getSubmitter().equals(group.getSubmitter())))
        ? stored.outcome().isCommitted() != group.outcome().isCommitted()
        : !stored.outcome().equals(group.outcome());
  }

  RecoveryReply applyChange(RecoveryChange change) {
    byte[] bytes = new Encoder().write(change).toByteArray();
    RecoveryReply reply =
        bytes.length <= MAX_CHANGE_BYTES
            ? sendRequest(false, change, List.of())
            : sendFragmentsWithRetry(bytes);
    if (reply.stop() == null && change.ledgerEnds().isEmpty()) {
      throw new ClusterException("shard " + index + " is no longer stopped: repeat the command");
    }
    return reply;
  }

  /**
   * A leader rejects a fragment if it lacks an earlier one: after an election, or if a redirect has
   * reordered them. So a retry sends one at a time.
   */
  private RecoveryReply sendFragmentsWithRetry(byte[] bytes) {
    for (int attempt = 1; ; attempt++) {
      try {
        return sendFragments(bytes, attempt == 1 ? MAX_OPEN_FRAGMENTS : 1);
      } catch (ClusterException e) {
        if (attempt == MAX_FRAGMENTED_ATTEMPTS
            || !(e.getCause() instanceof RequestFailedException cause)
            || cause.getCode() != ErrorCode.INVALID) {
          throw e;
        }
      }
    }
  }

  private RecoveryReply sendFragments(byte[] bytes, int maxOpenCount) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    Queue<CompletableFuture<RecoveryReply>> openReplies = new ArrayDeque<>();
    for (int offset = 0; offset < bytes.length; offset += MAX_CHANGE_BYTES) {
      if (openReplies.size() == maxOpenCount) {
        awaitReply(openReplies.remove());
      }
      int length = Math.min(MAX_CHANGE_BYTES, bytes.length - offset);
      RecoveryFragment fragment =
          new RecoveryFragment(
              checksum.getValue(),
              offset,
              offset + length == bytes.length,
              Encoded.copyRemaining(new Decoder(bytes, offset, length)));
      openReplies.add(
          client.sendRecoveryRequest(
              index,
              requestId ->
                  new RecoveryRequest(
                      requestId,
                      index,
                      false,
                      null,
                      Long.MAX_VALUE,
                      Long.MAX_VALUE,
                      List.of(),
                      fragment)));
    }
    while (openReplies.size() > 1) {
      awaitReply(openReplies.remove());
    }
    return awaitReply(openReplies.remove());
  }

  private RecoveryReply sendRequest(
      boolean stopsShard, @Nullable RecoveryChange change, List<GroupId> ids) {
    return awaitReply(startRequest(stopsShard, change, ids));
  }

  private CompletableFuture<RecoveryReply> startRequest(
      boolean stopsShard, @Nullable RecoveryChange change, List<GroupId> ids) {
    return client.sendRecoveryRequest(
        index,
        requestId ->
            new RecoveryRequest(requestId, index, stopsShard, change, Long.MAX_VALUE, ids));
  }

  private static RecoveryReply awaitReply(CompletableFuture<RecoveryReply> reply) {
    try {
      return reply.get();
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new ClusterException(cause.getMessage() + ": see `leglock cluster status`", cause);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClusterException("interrupted while waiting for a shard", e);
    }
  }
}
