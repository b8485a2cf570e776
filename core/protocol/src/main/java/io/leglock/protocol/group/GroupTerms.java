package io.leglock.protocol.group;

/** What the rules of a valid group read: a {@link Group}, or a {@link GroupView} of its bytes. */
public interface GroupTerms {
  GroupKey id();

  int getLegCount();

  int getVenue(int legIndex);

  int getSymbol(int legIndex);

  long getQuantity(int legIndex);

  long getLimitTicks(int legIndex);

  boolean hasMaxNetCost();

  /** Returns an immutable group, which the caller may retain. */
  Group toGroup();
}
