package io.leglock.participant.ledger;

import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.VenueOrder;
import java.util.List;

/**
 * One event of one group at one venue. It applies to every leg of {@code order}.
 *
 * @param fills empty unless {@code event} is RESERVED or EXECUTED
 * @param venues the participants; empty for an execution that the shard restored to a ledger that
 *     had lost the lock, which has no RESERVED event either
 * @param hostMicros unskewed Unix time
 */
public record LedgerEvent(
    LockEvent event,
    int venue,
    int shard,
    long sequence,
    VenueOrder order,
    List<Fill> fills,
    List<Integer> venues,
    long venueMicros,
    long hostMicros) {}
