package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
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
  public static RecoveryChange ofControls(ShardControls controls) {
    return new RecoveryChange(controls, List.of(), List.of(), List.of());
  }

  public RecoveryChange withGroups(List<FinalGroup> newGroups) {
    return new RecoveryChange(controls, newGroups, unsettledGroups, ledgerEnds);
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
