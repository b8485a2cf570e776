package io.leglock.checker.model;

import java.util.List;

/**
 * One ledger event, for some or all of a venue's legs of a group.
 *
 * @param shard -1 if unknown
 * @param sequence the shard's number for the attempt, or -1 if unknown
 * @param replacedDisk 0 on the venue's current disk, and n on the nth disk that was replaced
 * @param ttlMs of a RESERVED lock whose venue grants its own TTL, and otherwise {@link
 *     #CLUSTER_TTL}
 */
public record VenueEvent(
    GroupKey key,
    Type type,
    int venue,
    int shard,
    long sequence,
    List<OrderLeg> legs,
    List<LegFill> fills,
    long hostMicros,
    int replacedDisk,
    int ttlMs) {

  public static final int CLUSTER_TTL = 0;

  /** Creates an event of the venue's current disk, with the cluster's TTL. */
  public VenueEvent(
      GroupKey key,
      Type type,
      int venue,
      int shard,
      long sequence,
      List<OrderLeg> legs,
      List<LegFill> fills,
      long hostMicros) {
    this(key, type, venue, shard, sequence, legs, fills, hostMicros, 0, CLUSTER_TTL);
  }

  /** The state that the legs entered. */
  public enum Type {
    RESERVED,
    REJECTED,
    IN_DOUBT,
    EXECUTED,
    RELEASED,
    EXPIRED;

    public boolean endsLock() {
      return this == EXECUTED || this == RELEASED || this == EXPIRED;
    }
  }

  @Override
  public String toString() {
    return "%s at %d%s: %s%s"
        .formatted(
            type,
            hostMicros,
            replacedDisk == 0 ? "" : " on replaced disk " + replacedDisk,
            legs,
            fills.isEmpty() ? "" : " " + fills);
  }
}
