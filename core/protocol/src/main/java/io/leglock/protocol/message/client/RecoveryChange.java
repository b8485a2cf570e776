package io.leglock.protocol.message.client;

import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import java.util.List;

/**
 * Lost state to put back into a stopped shard. Applying it twice changes nothing more.
 *
 * @param unsettledGroups committed groups of which some venue still holds a lock
 * @param ledgerEnds empty, or for each venue the next sequence number after its ledger, which lifts
 *     the stop
 */
public record RecoveryChange(
    ShardControls controls,
    List<FinalGroup> groups,
    List<FinalGroup> unsettledGroups,
    List<Long> ledgerEnds)
    implements Encodable {
  /** Leaves room for the gaps and the groups that follow. */
  private static final long MAX_SEQUENCE = 1L << 62;

  /** No config has a higher one. */
  private static final int MAX_VENUE_INDEX = 4_095;

  public static RecoveryChange ofControls(ShardControls controls) {
    return new RecoveryChange(controls, List.of(), List.of(), List.of());
  }

  public RecoveryChange withGroups(List<FinalGroup> newGroups) {
    return new RecoveryChange(controls, newGroups, unsettledGroups, ledgerEnds);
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
  }

  public static RecoveryChange decode(Decoder in) {
    return new RecoveryChange(
        ShardControls.decode(in),
        in.readList(FinalGroup::decode),
        in.readList(FinalGroup::decode),
        in.readList(Decoder::readLong));
  }
}
