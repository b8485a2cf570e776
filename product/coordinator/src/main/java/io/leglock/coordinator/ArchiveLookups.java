package io.leglock.coordinator;

import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.storage.archive.ArchiveLookup;
import io.leglock.storage.archive.OutcomeArchive;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.log.CorruptLogException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds archived groups by ID on other threads, so that the lane never waits for the disk. A
 * listener runs on the lane, and its result is true of the archive at that moment.
 */
public final class ArchiveLookups {
  private static final int MAX_PENDING_COUNT = 16_384;

  /** Why it is unknown whether the archive has an ID. */
  public enum Failure {
    /** The archive has recorded the damage, or has a gap. */
    DAMAGED,
    TOO_MANY_PENDING;

    /** Answers so that the client claims no refusal of the ID. */
    public void sendReply(Requester requester, int shard, int leaderNode) {
      if (this == DAMAGED) {
        requester.sendReply(
            new Redirect(requester.requestId(), shard, leaderNode, /* hasOutcome= */ true));
      } else {
        requester.sendError(
            ErrorCode.UNKNOWN, MAX_PENDING_COUNT + " lookups already wait for the archive's disk");
      }
    }
  }

  private final ShardArchive archive;
  private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
  private int pendingCount;

  public ArchiveLookups(ShardArchive archive) {
    this.archive = archive;
  }

  /** Calls one of the listeners, at once if no read is needed, and else from {@link #poll}. */
  public void findGroup(
      GroupId id, Consumer<@Nullable FinalGroup> onResult, Consumer<Failure> onFailure) {
    if (!archive.mayContain(id)) {
      onResult.accept(null);
      return;
    }
    if (pendingCount >= MAX_PENDING_COUNT) {
      onFailure.accept(Failure.TOO_MANY_PENDING);
      return;
    }
    OutcomeArchive partition = Objects.requireNonNull(archive.findPartition(id.epochDay()));
    ArchiveLookup lookup = partition.createLookup(id);
    CompletableFuture<@Nullable FinalGroup> read = archive.startLookup(lookup);
    Runnable completion =
        () -> {
          pendingCount--;
          if (archive.findPartition(id.epochDay()) != partition || lookup.isOutdated()) {
            findGroup(id, onResult, onFailure);
          } else {
            reportResult(read, onResult, onFailure);
          }
        };
    pendingCount++;
    if (read.isDone()) {
      completion.run();
    } else {
      var unused =
          archive.notifyOnCompletion(read.handle((group, error) -> completions.add(completion)));
    }
  }

  public void poll() {
    for (Runnable next = completions.poll(); next != null; next = completions.poll()) {
      next.run();
    }
  }

  private static void reportResult(
      CompletableFuture<@Nullable FinalGroup> read,
      Consumer<@Nullable FinalGroup> onResult,
      Consumer<Failure> onFailure) {
    FinalGroup group;
    try {
      group = read.join();
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof CorruptLogException)) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
      onFailure.accept(Failure.DAMAGED);
      return;
    }
    onResult.accept(group);
  }
}
