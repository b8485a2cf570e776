package io.leglock.participant.ledger;

import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.paxos.Witnesses;
import java.util.List;

/**
 * What the ledger stores once per group.
 *
 * @param fills empty for a rejected order
 * @param venues the participants
 * @param witness that of a one-venue group, as its RESERVE named it
 */
public record LockTerms(VenueOrder order, List<Fill> fills, List<Integer> venues, int witness) {
  public LockTerms(VenueOrder order, List<Fill> fills, List<Integer> venues) {
    this(order, fills, venues, Witnesses.DEFAULT);
  }
}
