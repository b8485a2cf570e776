package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.credit.CreditEpoch;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The totals that one shard has given to and received from each peer shard in one epoch. They only
 * grow, so a repeated or outdated update changes nothing.
 */
public final class CreditTransfers implements Encodable {
  /** Both totals of one peer. */
  public record Totals(long given, long received) {
    static final Totals NONE = new Totals(0, 0);
  }

  private final SortedMap<Integer, Totals> totalsByPeer = new TreeMap<>();
  private CreditEpoch epoch = CreditEpoch.FIRST;
  private long netReceived;

  public CreditEpoch getEpoch() {
    return epoch;
  }

  public long getNetReceived() {
    return netReceived;
  }

  public Totals getTotals(int peer) {
    return totalsByPeer.getOrDefault(peer, Totals.NONE);
  }

  /** Returns whether the epoch advanced, which discards every total. */
  public boolean tryAdvanceEpoch(CreditEpoch minEpoch) {
    CreditEpoch merged = epoch.mergeWith(minEpoch);
    if (merged.equals(epoch)) {
      return false;
    }
    epoch = merged;
    totalsByPeer.clear();
    netReceived = 0;
    return true;
  }

  public void raiseTotals(int peer, long given, long received) {
    Totals old = getTotals(peer);
    Totals raised = new Totals(Math.max(old.given, given), Math.max(old.received, received));
    if (!raised.equals(old)) {
      totalsByPeer.put(peer, raised);
      netReceived += (raised.received - old.received) - (raised.given - old.given);
    }
  }

  public CreditTransfers copyTransfers() {
    CreditTransfers copy = new CreditTransfers();
    copy.totalsByPeer.putAll(totalsByPeer);
    copy.epoch = epoch;
    copy.netReceived = netReceived;
    return copy;
  }

  @Override
  public void encode(Encoder out) {
    out.write(epoch).writeInt(totalsByPeer.size());
    totalsByPeer.forEach(
        (peer, totals) -> out.writeInt(peer).writeLong(totals.given).writeLong(totals.received));
  }

  static CreditTransfers decode(Decoder in) {
    CreditTransfers transfers = new CreditTransfers();
    transfers.epoch = CreditEpoch.decode(in);
    for (int count = in.readInt(); count > 0; count--) {
      transfers.raiseTotals(in.readInt(), in.readLong(), in.readLong());
    }
    return transfers;
  }
}
