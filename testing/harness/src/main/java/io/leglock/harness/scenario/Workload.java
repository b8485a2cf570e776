package io.leglock.harness.scenario;

import static io.leglock.harness.scenario.ScenarioChecks.parseName;
import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.NameFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The groups that clients offer.
 *
 * @param rate the mean of the Poisson arrivals, in groups per second
 * @param clientCount the clients that share all accounts; if absent, one for each thread
 * @param clientPerAccount whether each account is a client with its own token, which follows its
 *     own outcomes
 * @param threadCount the threads of each load process; if absent, the fewest that can offer the
 *     rate
 * @param hotLegShare the fraction of all legs that is on {@code hotVenue}
 * @param distinctVenues whether each leg of a group is on another venue; one is then the hot venue
 * @param probeRatio the fraction of groups that is also resubmitted and read on several nodes
 */
public record Workload(
    double rate,
    @Nullable Integer clientCount,
    boolean clientPerAccount,
    @Nullable Integer threadCount,
    int accountCount,
    int symbolCount,
    int minLegCount,
    int maxLegCount,
    String hotVenue,
    double hotLegShare,
    boolean distinctVenues,
    int timeoutMs,
    double probeRatio,
    @Nullable Bursts bursts,
    List<ExtraAccount> extraAccounts) {
  static final double MAX_RATE = 1e7;

  public Workload {
    requireRange("rate", rate, 0.1, MAX_RATE);
    if (clientCount != null) {
      requireRange("clientCount", clientCount, 1, 10_000);
    }
    if (threadCount != null) {
      requireRange("threadCount", threadCount, 1, 256);
    }
    if (clientPerAccount && clientCount != null && clientCount != accountCount) {
      throw new IllegalArgumentException(
          "clientCount is %d, but clientPerAccount gives %d clients: set accountCount instead"
              .formatted(clientCount, accountCount));
    }
    requireRange("accountCount", accountCount, 1, 1_000_000);
    requireRange("symbolCount", symbolCount, 1, 1_000_000);
    requireRange("minLegCount", minLegCount, Group.MIN_LEG_COUNT, Group.MAX_LEG_COUNT);
    requireRange("maxLegCount", maxLegCount, minLegCount, Group.MAX_LEG_COUNT);
    // The first leg of a group is never on the hot venue.
    requireRange("hotLegShare", hotLegShare, 0, 1 - 2.0 / (minLegCount + maxLegCount));
    requireRange("timeoutMs", timeoutMs, 1, 60_000);
    requireRange("probeRatio", probeRatio, 0, 1);
    for (ExtraAccount extra : extraAccounts) {
      parseName("extraAccounts.account", extra.account(), NameFormat.ACCOUNT, accountCount);
    }
  }

  /** Multiplies the rate by {@code rateFactor} for the last {@code durationMs} of each period. */
  public record Bursts(double everySeconds, double durationMs, double rateFactor) {
    public Bursts {
      requireRange("everySeconds", everySeconds, 0.001, Scenario.MAX_SECONDS);
      requireRange("durationMs", durationMs, 1, everySeconds * 1_000);
      requireRange("rateFactor", rateFactor, 1, 1_000);
    }
  }

  /**
   * One account that sends {@code rateFactor} times the workload's rate, in addition to it.
   *
   * @param doomed whether the first leg of each group has a limit at which nothing can trade
   */
  public record ExtraAccount(String account, double rateFactor, boolean doomed) {
    public ExtraAccount {
      requireRange("rateFactor", rateFactor, 1e-6, 1_000);
    }
  }

  /** Returns the factor by which the extra accounts raise the rate. */
  public double getAccountRateFactor() {
    return 1 + extraAccounts.stream().mapToDouble(ExtraAccount::rateFactor).sum();
  }

  public double getBurstRateFactor() {
    return bursts == null ? 1 : bursts.rateFactor();
  }

  /** Returns the groups per second of all accounts during a burst. */
  public double getPeakRate() {
    return rate * getAccountRateFactor() * getBurstRateFactor();
  }

  public int getHotVenueIndex() {
    return NameFormat.VENUE.parse(hotVenue);
  }

  public double getMeanLegCount() {
    return (minLegCount + maxLegCount) / 2.0;
  }

  /** Returns the mean number of legs that a group has on the hot venue. */
  public double getMeanHotLegCount() {
    double hotLegCount = hotLegShare * getMeanLegCount();
    return distinctVenues ? Math.min(1, hotLegCount) : hotLegCount;
  }

  void validateVenueCount(int venueCount) {
    parseName("workload.hotVenue", hotVenue, NameFormat.VENUE, venueCount);
    if (distinctVenues && venueCount <= maxLegCount) {
      throw new IllegalArgumentException(
          "cluster.venueCount is %d: workload.distinctVenues needs more than maxLegCount %d"
              .formatted(venueCount, maxLegCount));
    }
  }
}
