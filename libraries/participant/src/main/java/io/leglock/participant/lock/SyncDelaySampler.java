package io.leglock.participant.lock;

import io.leglock.participant.ledger.LedgerWriter;

/** Measures the time from a ledger append to its sync, one append at a time. */
public final class SyncDelaySampler {
  private final LedgerWriter ledger;

  /** The position whose sync ends the current sample, or 0 if there is none. */
  private long sampledPosition;

  private long sampleStartNs;
  private long lastPollNs;
  private long lastSyncDelayNs;
  private long previousSyncDelayNs;

  public SyncDelaySampler(LedgerWriter ledger) {
    this.ledger = ledger;
  }

  /** Returns the shorter of the last two waits for the disk, so that one pause does not count. */
  long getDelayNs() {
    return Math.min(lastSyncDelayNs, previousSyncDelayNs);
  }

  /** Returns how long, at the last poll, the sampled append had waited without its sync. */
  public long getStallNs() {
    return sampledPosition > 0 ? lastPollNs - sampleStartNs : 0;
  }

  public void poll(long nowNs) {
    lastPollNs = nowNs;
    long durablePosition = ledger.getDurablePosition();
    if (sampledPosition > durablePosition) {
      return;
    }
    if (sampledPosition > 0) {
      previousSyncDelayNs = lastSyncDelayNs;
      lastSyncDelayNs = nowNs - sampleStartNs;
    }
    sampledPosition =
        ledger.getAppendedPosition() > durablePosition ? ledger.getAppendedPosition() : 0;
    sampleStartNs = nowNs;
  }
}
