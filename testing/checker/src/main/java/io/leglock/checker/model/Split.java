package io.leglock.checker.model;

import java.util.List;
import java.util.stream.Stream;

/** A subset of the groups, for which the report has separate figures and a timeline. */
public record Split(String name, Kind kind, int first, int last) {
  /** What the inclusive range from {@code first} to {@code last} selects. */
  public enum Kind {
    ACCOUNTS,
    USES_VENUE,
    AVOIDS_VENUE
  }

  public static Split ofAccounts(String name, int firstAccount, int lastAccount) {
    return new Split(name, Kind.ACCOUNTS, firstAccount, lastAccount);
  }

  public static Split ofVenue(String name, int venue, boolean uses) {
    return new Split(name, uses ? Kind.USES_VENUE : Kind.AVOIDS_VENUE, venue, venue);
  }

  public boolean includesGroup(Request submission) {
    return switch (kind) {
      case ACCOUNTS -> includesIndex(submission.key().account());
      case USES_VENUE -> includesAnyVenue(submission.legs());
      case AVOIDS_VENUE -> !includesAnyVenue(submission.legs());
    };
  }

  /** Returns whether {@code fault} is one of the split's venues. Every fault concerns accounts. */
  public boolean isConcernedBy(Fault fault) {
    return kind == Kind.ACCOUNTS
        || Stream.concat(fault.targets().stream(), fault.peers().stream())
            .anyMatch(name -> includesIndex(Names.findIndex(name, Names::formatVenue)));
  }

  private boolean includesAnyVenue(List<OrderLeg> legs) {
    for (OrderLeg leg : legs) {
      if (includesIndex(leg.venue())) {
        return true;
      }
    }
    return false;
  }

  private boolean includesIndex(int index) {
    return first <= index && index <= last;
  }
}
