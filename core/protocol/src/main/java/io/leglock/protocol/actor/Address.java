package io.leglock.protocol.actor;

import io.leglock.protocol.group.NameFormat;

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

  public static Address ofCoordinator(int node, int lane) {
    return new Address(Role.COORDINATOR, node, lane);
  }

  public static Address ofVenue(int venue) {
    return new Address(Role.VENUE, venue, 0);
  }

  public static Address ofClient(int connectionIndex) {
    return new Address(Role.CLIENT, connectionIndex, 0);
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
