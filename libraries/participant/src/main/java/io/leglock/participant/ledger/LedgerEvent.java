package io.leglock.participant.ledger;

import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.paxos.Witnesses;
import java.util.List;

/**
 * One event of one group at one venue. It applies to every leg of {@code order}.
 *
 * @param fills empty unless {@code event} is RESERVED or EXECUTED
 * @param venues the participants; empty for an execution that the shard restored to a ledger that
 *     had lost the lock, which has no RESERVED event either
 * @param hostMicros unskewed Unix time
 * @param grantedTtlMs the TTL of a RESERVED lock if the venue grants its own, or else {@link
 *     LeaseTerms#CLUSTER_TTL}
 * @param witness see {@link LockTerms#witness}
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
    long hostMicros,
    int grantedTtlMs,
    int witness) {

  /** Creates an event with no TTL or witness of its own. */
  public LedgerEvent(
      LockEvent event,
      int venue,
      int shard,
      long sequence,
      VenueOrder order,
      List<Fill> fills,
      List<Integer> venues,
      long venueMicros,
      long hostMicros) {
    this(
        event,
        venue,
        shard,
        sequence,
        order,
        fills,
        venues,
        venueMicros,
        hostMicros,
        LeaseTerms.CLUSTER_TTL,
        Witnesses.DEFAULT);
  }
}
