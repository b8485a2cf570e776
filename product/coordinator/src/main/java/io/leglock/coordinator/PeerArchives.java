package io.leglock.coordinator;

import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.HistoryPath;
import io.leglock.storage.archive.ArchivedGroup;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.log.CorruptLogException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/** What other replicas have reported of their archives, in their probes and probe replies. */
final class PeerArchives {
  private static final long NO_CHECKSUM = 0;

  private final Map<Integer, Long> uncheckedSizesByEpochDay = new HashMap<>();

  /** Encodes the applied history, a checksum of a recent outcome, and the partition sizes. */
  static byte[] encodeProgress(ShardArchive archive, ShardState state) {
    // An archive whose log is lost is described too, since it may be a former replica's from before
    // a recovery.
    long outcomeCount = Math.max(state.getOutcomeCount(), archive.getSize());
    Encoder out = new Encoder().write(state.getHistory().getPath());
    out.writeLong(outcomeCount).writeLong(computeLastChecksum(archive, outcomeCount));
    archive.forEachPartition(
        (epochDay, partition) -> out.writeInt(epochDay).writeLong(partition.getSize()));
    return out.toByteArray();
  }

  /**
   * Returns false if one of the two disks is from a history that a rollback of every replica
   * abandoned. The checksum covers disks of releases without history IDs, and an archive whose log
   * is lost.
   */
  boolean tryAddProgress(ShardArchive archive, ShardState state, byte[] progress) {
    Decoder in = new Decoder(progress);
    if (state.getHistory().getPath().divergesFrom(HistoryPath.decode(in))) {
      return false;
    }
    long ownChecksum = computeLastChecksum(archive, in.readLong());
    long peerChecksum = in.readLong();
    if (ownChecksum != NO_CHECKSUM && peerChecksum != NO_CHECKSUM && ownChecksum != peerChecksum) {
      return false;
    }
    while (in.hasRemaining()) {
      uncheckedSizesByEpochDay.merge(in.readInt(), in.readLong(), Math::max);
    }
    return true;
  }

  /** Returns whether a replica has reported an outcome that {@code state} has not applied. */
  boolean isAnyAheadOf(ShardState state) {
    if (uncheckedSizesByEpochDay.isEmpty()) {
      return false;
    }
    long undatedCount = state.getOutcomeCount();
    for (TradeDateStatus date : state.getControls().listTradeDates()) {
      undatedCount -= date.outcomeCount();
      removeIfApplied(date.epochDay(), date.outcomeCount());
    }
    removeIfApplied(TradeDates.NONE, undatedCount);
    uncheckedSizesByEpochDay.values().removeIf(size -> size == 0);
    return !uncheckedSizesByEpochDay.isEmpty();
  }

  /** Returns {@link #NO_CHECKSUM} if that outcome is absent, dropped or damaged. */
  private static long computeLastChecksum(ShardArchive archive, long outcomeCount) {
    try {
      List<ArchivedGroup> groups =
          archive
              .readGroups(group -> group.position() >= outcomeCount - 1, outcomeCount, 1)
              .groups();
      if (groups.isEmpty()) {
        return NO_CHECKSUM;
      }
      CRC32C checksum = new CRC32C();
      checksum.update(new Encoder().write(groups.get(0).finalGroup()).toByteArray());
      return checksum.getValue() + 1;
    } catch (CorruptLogException e) {
      return NO_CHECKSUM; // The damage is recorded for repair.
    }
  }

  private void removeIfApplied(int epochDay, long appliedCount) {
    uncheckedSizesByEpochDay.computeIfPresent(
        epochDay, (unused, size) -> size <= appliedCount ? null : size);
  }
}
