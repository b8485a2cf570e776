package io.leglock.cli.trade;

import io.leglock.protocol.group.TradeDates;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The optional trade date of a command. */
public final class TradeDateOption {
  @Option(
      names = "--trade-date",
      paramLabel = "DATE",
      description = "The trade date of the groups, such as 2027-01-08.")
  private @Nullable String text;

  public @Nullable LocalDate parseDate() {
    return text == null ? null : TradeDates.parseDate(text);
  }
}
