package io.leglock.sdk;

import io.leglock.protocol.actor.Actor;
import io.leglock.runtime.config.VenueConfig;

/**
 * A venue's faulty clock, as a function of the host's monotonic clock.
 *
 * <p>The wall clock, which stamps the ledger, shows the offset, the drift and every step. The timer
 * clock, which expires locks, shows the drift and the forward steps. It ignores backward steps,
 * because an {@link Actor}'s time is monotonic.
 */
final class VenueClock {
  private VenueConfig.Clock settings;
  private long settingsHostNs;

  /** The drift that accumulated before {@code settingsHostNs}. */
  private long earlierDriftNs;

  private long forwardStepsNs;
  private long allStepsNs;

  VenueClock(VenueConfig.Clock settings, long hostNs) {
    this.settings = settings;
    this.settingsHostNs = hostNs;
  }

  /** A change of drift is continuous, and a change of offset is a step. */
  void updateSettings(VenueConfig.Clock newSettings, long hostNs) {
    long previousOffsetNs = getOffsetNs();
    earlierDriftNs = getDriftNs(hostNs);
    settingsHostNs = hostNs;
    settings = newSettings;
    forwardStepsNs += Math.max(0, getOffsetNs() - previousOffsetNs);
  }

  double getDriftPpm() {
    return settings.driftPpm();
  }

  void applyStep(long deltaNs) {
    allStepsNs += deltaNs;
    forwardStepsNs += Math.max(0, deltaNs);
  }

  long getTimerNs(long hostNs) {
    return hostNs + getDriftNs(hostNs) + forwardStepsNs;
  }

  long getWallClockErrorNs(long hostNs) {
    return getOffsetNs() + getDriftNs(hostNs) + allStepsNs;
  }

  /** Returns the host time at which the timer clock reaches {@code timerDeadlineNs}. */
  long toHostDeadlineNs(long timerDeadlineNs, long hostNs) {
    if (timerDeadlineNs == Actor.NO_DEADLINE) {
      return Actor.NO_DEADLINE;
    }
    long remainingNs = Math.max(0, timerDeadlineNs - getTimerNs(hostNs));
    return hostNs + (long) Math.ceil(remainingNs / (1 + settings.driftPpm() / 1e6));
  }

  private long getOffsetNs() {
    return Math.round(settings.offsetMs() * 1e6);
  }

  private long getDriftNs(long hostNs) {
    return earlierDriftNs + (long) ((hostNs - settingsHostNs) * settings.driftPpm() / 1e6);
  }
}
