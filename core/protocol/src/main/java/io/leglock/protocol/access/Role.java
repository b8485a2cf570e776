package io.leglock.protocol.access;

import java.util.Locale;

/** What a token may do with its accounts. The roles that halt are in ascending order of rank. */
public enum Role {
  READER,
  TRADER,
  RISK,
  ADMIN,
  /** A gateway process. It trades and halts only for a caller whose token it presents. */
  GATEWAY;

  /** Returns whether this role may lift a halt that {@code owner} has set. */
  public boolean mayLiftHalt(Role owner) {
    return compareTo(owner) >= 0;
  }

  /** Returns whether the role's kill switch requests are limited, so that they delay no other's. */
  public boolean isRateLimited() {
    return this == READER || this == TRADER;
  }

  public String formatName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
