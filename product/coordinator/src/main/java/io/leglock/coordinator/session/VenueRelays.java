package io.leglock.coordinator.session;

import io.leglock.protocol.actor.Address;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The other replicas through which one venue has recently reached the leader. */
final class VenueRelays {
  private static final long RELAY_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Map<Address, Long> deadlineNsByRelay = new LinkedHashMap<>();
  private @Nullable Address preferredRelay;

  /** Until this time {@link #preferredRelay} is known to work in both directions. */
  private long confirmedUntilNs = Long.MIN_VALUE;

  void onMessage(Address relay, boolean isLogonReply, long nowNs) {
    deadlineNsByRelay.put(relay, nowNs + RELAY_TIMEOUT_NS);
    if (isLogonReply) {
      confirmedUntilNs = nowNs + RELAY_TIMEOUT_NS;
    }
    if (isLogonReply || nowNs >= confirmedUntilNs) {
      preferredRelay = relay;
    }
  }

  /** Returns the last relay that delivered a logon reply, else any message, else null. */
  @Nullable Address findRelay(long nowNs) {
    return preferredRelay != null && nowNs < deadlineNsByRelay.getOrDefault(preferredRelay, 0L)
        ? preferredRelay
        : null;
  }

  List<Address> listRelays(long nowNs) {
    deadlineNsByRelay.values().removeIf(deadlineNs -> nowNs >= deadlineNs);
    return List.copyOf(deadlineNsByRelay.keySet());
  }
}
