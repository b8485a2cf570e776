package io.leglock.participant.voting;

import io.leglock.participant.lock.VenueShardState;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.commit.ReserveView;
import java.util.concurrent.TimeUnit;

/**
 * A RESERVE with no answer yet. It is not in the ledger: a crash loses it as the network could.
 *
 * @param venues those of {@code reserve}, in the form that its lock keeps
 * @param ageNs a lower bound on the time from its earliest possible arrival to {@code arrivalNs}
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record PendingReserve(
    VenueShardState shard,
    Address sender,
    ReserveView reserve,
    int[] venues,
    long arrivalNs,
    long ageNs) {
  /** The part of the TTL that a wait leaves for the round trip of the RESERVE and its vote. */
  private static final int ROUND_TRIP_PERCENT = 40;

  /** A waiting order can block later ones, so a long TTL must not lengthen the wait. */
  private static final int MAX_WAIT_MS = 30;

  /** Returns a copy that stays valid after the delivery of {@code reserve} has ended. */
  PendingReserve copyForWait() {
    return new PendingReserve(shard, sender, reserve.toOwningView(), venues, arrivalNs, ageNs);
  }

  long getWaitDeadlineNs() {
    int waitMs = reserve.getLeaseLeftMs() - reserve.getTtlMs() * ROUND_TRIP_PERCENT / 100;
    return arrivalNs + TimeUnit.MILLISECONDS.toNanos(Math.min(waitMs, MAX_WAIT_MS));
  }
}
