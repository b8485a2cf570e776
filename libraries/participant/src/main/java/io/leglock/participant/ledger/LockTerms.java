package io.leglock.participant.ledger;

import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.VenueOrder;
import java.util.List;

/**
 * What the ledger stores once per group.
 *
 * @param fills empty for a rejected order
 * @param venues the participants
 */
public record LockTerms(VenueOrder order, List<Fill> fills, List<Integer> venues) {}
