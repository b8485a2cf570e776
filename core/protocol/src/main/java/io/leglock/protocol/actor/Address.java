package io.leglock.protocol.actor;

import io.leglock.protocol.group.NameFormat;
import java.util.Arrays;

/**
 * The identity of an actor.
 *
 * @param index the node or venue index; for a client, a number that the receiver assigns to each
 *     connection and does not reuse
 * @param lane the event loop within a coordinator node, and otherwise 0
 */
public record Address(Role role, int index, int lane) {
  /** The kind of process that hosts an actor. */
  public enum Role {
    COORDINATOR,
    VENUE,
    CLIENT
  }

  private static final int CACHED_NODE_COUNT = 32;
  private static final int CACHED_LANE_COUNT = 32;
  private static final Address[] COORDINATORS = new Address[CACHED_NODE_COUNT * CACHED_LANE_COUNT];

  static {
    Arrays.setAll(
        COORDINATORS,
        slot -> new Address(Role.COORDINATOR, slot / CACHED_LANE_COUNT, slot % CACHED_LANE_COUNT));
  }

  /**
   * Returns a shared instance for the usual indexes. An address waits in queues with its message,
   * so a new one would cost each reader a cache miss; see journal/venue-rows.md.
   */
  public static Address ofCoordinator(int node, int lane) {
    return node >= 0 && node < CACHED_NODE_COUNT && lane >= 0 && lane < CACHED_LANE_COUNT
        ? COORDINATORS[node * CACHED_LANE_COUNT + lane]
        : new Address(Role.COORDINATOR, node, lane);
  }

  public static Address ofVenue(int venue) {
    return new Address(Role.VENUE, venue, 0);
  }

  public static Address ofClient(int connectionIndex) {
    return new Address(Role.CLIENT, connectionIndex, 0);
  }

  /** Written out, since a record's own compares through method handles, on every send. */
  @Override
  public boolean equals(Object other) {
    return other instanceof Address address
        && role == address.role
        && index == address.index
        && lane == address.lane;
  }

  /** Avoids the enum's identity hash, so that map iteration order replays from a seed. */
  @Override
  @SuppressWarnings("EnumOrdinal")
  public int hashCode() {
    return (index * 31 + lane) * 3 + role.ordinal();
  }

  @Override
  public String toString() {
    return switch (role) {
      case COORDINATOR -> NameFormat.COORDINATOR.format(index) + "/" + lane;
      case VENUE -> NameFormat.VENUE.format(index);
      case CLIENT -> "client-" + index;
    };
  }
}
