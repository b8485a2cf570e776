package io.leglock.coordinator.state;

import io.leglock.protocol.cluster.LoggedConfig;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltOwner;
import io.leglock.storage.archive.ArchivePrefix;
import io.leglock.storage.archive.ShardArchive;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The snapshot of a {@link ShardState}. Of the archive it stores only the sizes. */
public final class SnapshotCodec {
  private static final FormatVersion FORMAT = new FormatVersion("shard snapshot", 2, 7);

  private SnapshotCodec() {}

  static byte[] encodeState(ShardState state, ShardArchive archive) {
    GroupTable groups = state.getGroups();
    ControlTable controls = state.getControls();
    Encoder out = new Encoder().write(FORMAT).writeLong(groups.outcomeCount);
    out.write(controls.tradeDates);
    Map<Integer, ArchivePrefix> ends = archive.findPartitionEnds(controls.computePartitionSizes());
    out.writeInt(ends.size());
    ends.forEach(
        (epochDay, end) ->
            out.writeInt(epochDay).writeLong(end.groupCount()).writeLong(end.endOffset()));
    out.writeLong(state.clock.maxDecidedAtMs);
    out.writeLong(groups.nextSequence).writeLong(groups.maxPendingCount);
    List<OpenGroup> openGroups = groups.listOpenGroups();
    state.credit.encodeTable(out.writeList(openGroups), openGroups);
    out.writeList(controls.listHalts()).writeLong(controls.lastHaltId);
    out.writeInt(groups.replayEndByVenue.length);
    Arrays.stream(groups.replayEndByVenue).forEach(out::writeLong);
    out.writeNullable(state.stop)
        .write(state.verifications)
        .write(state.venueMembership)
        .write(groups.gaps);
    out.write(controls.haltHistory).writeLong(state.feedOffset).write(groups.completedGroups);
    out.write(controls.haltCalls).write(state.history);
    out.write(controls.haltEntries).write(controls.closeEntries);
    out.writeList(controls.listHaltOwners()).write(controls.refusals);
    return out.writeBoolean(state.hasAddedWitness).write(state.loggedConfig).toByteArray();
  }

  /** Returns the size that each partition needs before {@code snapshot} is restored. */
  public static SortedMap<Integer, Long> readPartitionSizes(byte[] snapshot) {
    Decoder in = new Decoder(snapshot);
    int version = FORMAT.verify(in);
    long outcomeCount = in.readLong();
    return decodeTradeDates(in, version).computePartitionSizes(outcomeCount);
  }

  /** Returns where the partitions of {@code snapshot} end, as far as its author knew that. */
  public static Map<Integer, ArchivePrefix> readPartitionEnds(byte[] snapshot) {
    Decoder in = new Decoder(snapshot);
    int version = FORMAT.verify(in);
    in.readLong();
    decodeTradeDates(in, version);
    return decodePartitionEnds(in, version);
  }

  private static Map<Integer, ArchivePrefix> decodePartitionEnds(Decoder in, int version) {
    Map<Integer, ArchivePrefix> ends = new TreeMap<>();
    for (int count = version >= 7 ? in.readInt() : 0; count > 0; count--) {
      ends.put(in.readInt(), new ArchivePrefix(in.readLong(), in.readLong()));
    }
    return ends;
  }

  private static TradeDateTable decodeTradeDates(Decoder in, int version) {
    return version >= 3 ? TradeDateTable.decode(in) : new TradeDateTable();
  }

  static void restoreState(ShardState state, ShardArchive archive, byte[] snapshot) {
    GroupTable groups = state.getGroups();
    ControlTable controls = state.getControls();
    Decoder in = new Decoder(snapshot);
    int version = FORMAT.verify(in);
    groups.outcomeCount = in.readLong();
    controls.tradeDates = decodeTradeDates(in, version);
    decodePartitionEnds(in, version);
    if (archive.findIncompleteEpochDay(controls.computePartitionSizes()) != null) {
      throw new IllegalStateException(
          "the snapshot covers "
              + groups.outcomeCount
              + " outcomes, but the archive has "
              + archive.getSize()
              + ": move this node's data directory aside, and restart it to rejoin with an empty disk");
    }
    controls.dropPartitions();
    state.clock.maxDecidedAtMs = version >= 3 ? in.readLong() : 0;
    groups.nextSequence = in.readLong();
    controls.snapshotSequence = groups.nextSequence;
    groups.maxPendingCount = in.readLong();
    groups.listOpenGroups().forEach(groups::removeGroup);
    in.readList(group -> OpenGroup.restoreGroup(groups, group, version));
    state.credit = version >= 7 ? CreditTable.decode(in, groups) : new CreditTable();
    controls.haltByAccount.clear();
    controls.lastHaltNs = null;
    in.readList(halt -> version >= 3 ? Halt.decode(halt) : new Halt(halt.readOptionalIndex(), 0))
        .forEach(halt -> controls.haltByAccount.put(halt.account(), halt));
    controls.lastHaltId = version >= 3 ? in.readLong() : 0;
    groups.replayEndByVenue =
        in.readList(Decoder::readLong).stream().mapToLong(Long::longValue).toArray();
    state.stop = version >= 3 ? in.readNullable(ShardStop::decode) : null;
    state.verifications =
        version >= 3 ? VenueVerifications.decode(in, version) : new VenueVerifications();
    state.venueMembership = version >= 7 ? VenueMembership.decode(in) : new VenueMembership();
    groups.gaps = version >= 3 ? SequenceGaps.decode(in) : new SequenceGaps();
    controls.haltHistory = version >= 3 ? HaltHistory.decode(in) : new HaltHistory();
    state.feedOffset = version >= 4 ? in.readLong() : 0;
    groups.completedGroups = version >= 4 ? CompletedGroups.decode(in) : new CompletedGroups();
    controls.haltCalls = HaltCalls.decode(in, version);
    state.history = version >= 6 ? ShardHistory.decode(in) : new ShardHistory();
    controls.haltEntries = version >= 6 ? ControlEntries.decode(in) : new ControlEntries();
    controls.closeEntries = version >= 6 ? ControlEntries.decode(in) : new ControlEntries();
    controls.haltOwnerByAccount.clear();
    if (version >= 7) {
      in.readList(HaltOwner::decode)
          .forEach(owner -> controls.haltOwnerByAccount.put(owner.account(), owner));
    }
    controls.refusals = version >= 7 ? RefusalTable.decode(in) : new RefusalTable();
    state.hasAddedWitness = version >= 6 && in.readBoolean();
    state.loggedConfig = version >= 7 ? LoggedConfig.decode(in) : LoggedConfig.NONE;
  }
}
