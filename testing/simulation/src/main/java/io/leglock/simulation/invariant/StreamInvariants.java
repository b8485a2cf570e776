package io.leglock.simulation.invariant;

import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.simulation.runtime.Violation.Invariant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Checks that one stream has the archived outcomes of its accounts, each once and in order. */
public final class StreamInvariants {
  /** No status read has this index, so a read that overlaps a batch may still be PENDING. */
  private static final int CLIENT_INDEX = -1;

  private final History history;
  private final ClientInvariants clientInvariants;
  private final AccountSet accounts;
  private final int[] nextPositions;

  /** The token may see no outcome from these positions on. */
  private final int[] revocationPositions;

  public StreamInvariants(
      History history, ClientInvariants clientInvariants, AccountSet accounts, int shardCount) {
    this.history = history;
    this.clientInvariants = clientInvariants;
    this.accounts = accounts;
    nextPositions = new int[shardCount];
    revocationPositions = new int[shardCount];
    Arrays.fill(revocationPositions, Integer.MAX_VALUE);
  }

  public void onRevocation() {
    Arrays.setAll(
        revocationPositions,
        shard -> Math.min(revocationPositions[shard], history.getArchive(shard).getSize()));
  }

  public void onOutcome(FinalGroup outcome) {
    GroupId id = outcome.group().id();
    GroupHistory group = history.getGroup(id);
    int shard = id.computeShard(nextPositions.length);
    int position = history.getArchive(shard).getIds().indexOf(id);
    clientInvariants.recordOutcome(CLIENT_INDEX, group, outcome.outcome());
    history.checkGroup(
        accounts.contains(id.account()) && position >= nextPositions[shard],
        Invariant.STREAM,
        group,
        "a stream got it twice, out of order or for another account");
    history.checkGroup(
        position < revocationPositions[shard],
        Invariant.REVOCATION,
        group,
        "a revoked token's stream got it");
    findSkippedGroup(shard, Math.max(position, nextPositions[shard]))
        .ifPresent(
            skipped -> history.checkGroup(false, Invariant.STREAM, skipped, "a stream skipped it"));
    nextPositions[shard] = position + 1;
  }

  /** Describes an archived outcome that the stream has yet to get. */
  public Optional<String> findMissingOutcome() {
    for (int shard = 0; shard < nextPositions.length; shard++) {
      Optional<GroupHistory> missing = findSkippedGroup(shard, history.getArchive(shard).getSize());
      if (missing.isPresent()) {
        return Optional.of("a stream lacks " + missing.get());
      }
    }
    return Optional.empty();
  }

  private Optional<GroupHistory> findSkippedGroup(int shard, int endPosition) {
    List<GroupId> ids = history.getArchive(shard).getIds();
    return ids.subList(nextPositions[shard], endPosition).stream()
        .filter(id -> accounts.contains(id.account()))
        .map(history::getGroup)
        .filter(group -> !history.mayBeDropped(group))
        .findFirst();
  }
}
