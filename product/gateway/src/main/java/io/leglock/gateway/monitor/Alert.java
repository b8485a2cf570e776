package io.leglock.gateway.monitor;

import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ProcessConfig;
import java.util.Collection;
import java.util.stream.Collectors;

/** Something that needs an operator. */
public record Alert(Level level, String text) {
  private static final int MAX_LISTED_NAMES = 10;

  /** An error means that the cluster is not healthy. */
  public enum Level {
    ERROR,
    WARNING
  }

  /** Formats a named venue as "NASDAQ (V02)": tables use the first name, commands the second. */
  static String formatProcess(String processName, Markets markets) {
    if (!ProcessConfig.getRoleOf(processName).equals("venue")) {
      return processName;
    }
    String venueName = markets.formatVenue(NameFormat.VENUE.parse(processName));
    return venueName.equals(processName) ? processName : venueName + " (" + processName + ")";
  }

  static String formatNames(Collection<String> names) {
    return names.stream().limit(MAX_LISTED_NAMES).collect(Collectors.joining(", "))
        + (names.size() > MAX_LISTED_NAMES
            ? " and " + (names.size() - MAX_LISTED_NAMES) + " more"
            : "");
  }
}
