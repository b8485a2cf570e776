package io.leglock.operations;

import io.leglock.runtime.config.ProcessConfig;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One machine of a host list.
 *
 * @param venueCount exactly how many venues it runs, or 0 for an even share of the remainder
 */
public record Host(String name, @Nullable String zone, Set<Role> roles, int venueCount) {
  static final Set<Role> DEFAULT_ROLES = Set.of(Role.COORDINATOR, Role.VENUE);

  public static final Host LOOPBACK = new Host("127.0.0.1", null);

  /** What a host runs. */
  public enum Role {
    COORDINATOR,
    SPARE,
    VENUE,
    GATEWAY,
    /** Gets the config and the CA certificate. */
    CLIENT,
    /** Gets the admin token too. */
    OPERATOR
  }

  public Host {
    ProcessConfig.validateHost(name);
    if (name.endsWith(".")) {
      throw new IllegalArgumentException(
          "host \"" + name + "\" ends with a dot, which a TLS certificate cannot name: remove it");
    }
    name = name.toLowerCase(Locale.ROOT);
    zone = zone == null ? null : zone.toLowerCase(Locale.ROOT);
  }

  public Host(String name, @Nullable String zone) {
    this(name, zone, DEFAULT_ROLES, 0);
  }
}
