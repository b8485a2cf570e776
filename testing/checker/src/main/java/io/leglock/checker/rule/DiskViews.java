package io.leglock.checker.rule;

import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.VenueEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The two views of a group that has events on a replaced venue disk. Both must keep the promises.
 */
final class DiskViews {
  /** An event without its time, which differs if a venue repeats it after a disk loss. */
  private record Transition(
      VenueEvent.Type type,
      long sequence,
      List<OrderLeg> legs,
      List<LegFill> fills,
      long reservedMicros) {
    static Transition of(VenueEvent event) {
      // A venue never repeats a reservation: only a copy, with the same time, is the same one.
      return new Transition(
          event.type(),
          event.sequence(),
          event.legs(),
          event.fills(),
          event.type() == VenueEvent.Type.RESERVED ? event.hostMicros() : 0);
    }
  }

  private DiskViews() {}

  static boolean hasReplacedDisk(GroupRecords group) {
    for (VenueEvent event : group.events()) {
      if (event.replacedDisk() != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns what the venues know now. */
  static GroupRecords selectCurrentDisks(GroupRecords group) {
    return new GroupRecords(
        group.key(),
        group.requests(),
        group.events().stream().filter(event -> event.replacedDisk() == 0).toList());
  }

  /**
   * Returns what the venues ever did: each transition as the first disk that has it recorded it.
   */
  static GroupRecords mergeAllDisks(GroupRecords group) {
    List<VenueEvent> events = new ArrayList<>(group.events());
    events.sort(
        Comparator.comparingLong(VenueEvent::hostMicros)
            .thenComparingInt(VenueEvent::replacedDisk));
    Map<Transition, Integer> firstDisks = new HashMap<>();
    events.forEach(event -> firstDisks.putIfAbsent(Transition.of(event), event.replacedDisk()));
    events.removeIf(
        event -> firstDisks.getOrDefault(Transition.of(event), 0) != event.replacedDisk());
    return new GroupRecords(group.key(), group.requests(), events);
  }
}
