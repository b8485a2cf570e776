package io.leglock.protocol.message.client;

import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.message.session.HistoryMark;
import java.util.List;

/**
 * Lost state to put back into a stopped shard. Applying it twice changes nothing more.
 *
 * @param unsettledGroups committed groups of which some venue still holds a lock
 * @param ledgerEnds empty, or for each venue the next sequence number after its ledger, which lifts
 *     the stop
 * @param ledgerMarks the watermarks of the ledgers that were read, which the shard then accepts
 * @param backupHistory the entries that produced {@code controls}. The shard lifts each halt and
 *     close that one of them set and that {@code controls} lacks.
 */
public record RecoveryChange(
    ShardControls controls,
    List<FinalGroup> groups,
    List<FinalGroup> unsettledGroups,
    List<Long> ledgerEnds,
    List<HistoryMark> ledgerMarks,
    HistoryPath backupHistory)
    implements Encodable {
  /** Leaves room for the gaps and the groups that follow. */
  private static final long MAX_SEQUENCE = 1L << 62;

  /** No config has a higher one. */
  private static final int MAX_VENUE_INDEX = 4_095;

  public RecoveryChange(
      ShardControls controls,
      List<FinalGroup> groups,
      List<FinalGroup> unsettledGroups,
      List<Long> ledgerEnds) {
    this(controls, groups, unsettledGroups, ledgerEnds, List.of(), HistoryPath.NONE);
  }

  public static RecoveryChange ofControls(ShardControls controls) {
    return ofBackupControls(controls, HistoryPath.NONE);
  }

  public static RecoveryChange ofBackupControls(ShardControls controls, HistoryPath history) {
    return new RecoveryChange(controls, List.of(), List.of(), List.of(), List.of(), history);
  }

  public static RecoveryChange ofLedgers(List<Long> ends, List<HistoryMark> marks) {
    return new RecoveryChange(
        ShardControls.NONE, List.of(), List.of(), ends, marks, HistoryPath.NONE);
  }

  public RecoveryChange withGroups(List<FinalGroup> newGroups) {
    return new RecoveryChange(
        controls, newGroups, unsettledGroups, ledgerEnds, ledgerMarks, backupHistory);
  }

  /** Throws {@link IllegalArgumentException} for a value that a replica could not apply. */
  public void validateRanges() {
    ledgerEnds.forEach(end -> requireRange("ledgerEnd", end, 0, MAX_SEQUENCE));
    groups.forEach(RecoveryChange::validateGroup);
    unsettledGroups.forEach(RecoveryChange::validateGroup);
  }

  private static void validateGroup(FinalGroup group) {
    requireRange("sequence", group.sequence(), 0, MAX_SEQUENCE);
    requireRange("leg count", group.group().legs().size(), 0, Group.MAX_LEG_COUNT);
    group.group().listVenues().forEach(venue -> requireRange("venue", venue, 0, MAX_VENUE_INDEX));
  }

  @Override
  public void encode(Encoder out) {
    out.write(controls).writeList(groups).writeList(unsettledGroups).writeLongList(ledgerEnds);
    out.writeList(ledgerMarks).write(backupHistory);
  }

  public static RecoveryChange decode(Decoder in) {
    RecoveryChange start = decodeWithoutHistory(in);
    return new RecoveryChange(
        start.controls,
        start.groups,
        start.unsettledGroups,
        start.ledgerEnds,
        in.readList(HistoryMark::decode),
        HistoryPath.decode(in));
  }

  /** Reads the change in a log entry of format version 2. */
  public static RecoveryChange decodeWithoutHistory(Decoder in) {
    return new RecoveryChange(
        ShardControls.decode(in),
        in.readList(FinalGroup::decode),
        in.readList(FinalGroup::decode),
        in.readList(Decoder::readLong));
  }
}
