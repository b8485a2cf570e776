package io.leglock.harness.load;

import io.leglock.harness.scenario.Workload;
import io.leglock.harness.scenario.Workload.Bursts;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.NameFormat;
import java.util.Iterator;
import java.util.SplittableRandom;

/**
 * One thread's share of a workload, in time order. The rate varies with time, so candidates are
 * drawn at the highest rate and each is kept with the ratio of the current rate to it (thinning).
 */
final class PoissonArrivals implements Iterator<Arrival> {
  /** The part of the warm-up in which the rate rises. The rest runs at the full rate. */
  private static final double RAMP_FRACTION = 0.75;

  private final Workload workload;
  private final AccountShare share;
  private final GroupSampler sampler;
  private final SplittableRandom random;
  private final long warmUpNs;
  private final long endOffsetNs;
  private final int[] extraAccounts;
  private final double totalRateFactor;
  private final double peakFactor;
  private final double meanCandidateGapNs;
  private double offsetNs;

  /** {@code fraction} is the part of the workload's rate that this instance produces. */
  PoissonArrivals(
      Workload workload,
      int venueCount,
      double fraction,
      long warmUpNs,
      long endOffsetNs,
      SplittableRandom random) {
    this(
        workload,
        venueCount,
        AccountShare.ofFraction(workload, fraction),
        warmUpNs,
        endOffsetNs,
        random);
  }

  PoissonArrivals(
      Workload workload,
      int venueCount,
      AccountShare share,
      long warmUpNs,
      long endOffsetNs,
      SplittableRandom random) {
    this.share = share;
    this.workload = workload;
    this.random = random;
    this.warmUpNs = warmUpNs;
    this.endOffsetNs = endOffsetNs;
    sampler = new GroupSampler(workload, venueCount, random);
    extraAccounts =
        workload.extraAccounts().stream()
            .mapToInt(extra -> NameFormat.ACCOUNT.parse(extra.account()))
            .toArray();
    totalRateFactor = share.sumRateFactors();
    peakFactor = workload.getBurstRateFactor();
    meanCandidateGapNs = 1e9 / (workload.rate() * peakFactor * totalRateFactor);
    offsetNs = (double) -warmUpNs;
    advanceOffset();
  }

  @Override
  public boolean hasNext() {
    return offsetNs < (double) endOffsetNs;
  }

  @Override
  public Arrival next() {
    Arrival arrival = new Arrival((long) offsetNs, drawGroup(), workload.timeoutMs() * 1_000_000L);
    advanceOffset();
    return arrival;
  }

  private Group drawGroup() {
    double position = random.nextDouble() * totalRateFactor;
    for (int index = 0; index < extraAccounts.length; index++) {
      position -= share.extraRateFactors().get(index);
      if (position < 0) {
        return sampler.drawGroup(
            extraAccounts[index], workload.extraAccounts().get(index).doomed());
      }
    }
    return sampler.drawGroup(share.accounts().drawIndex(random), /* doomed= */ false);
  }

  private void advanceOffset() {
    do {
      offsetNs += meanCandidateGapNs * random.nextExponential();
    } while (random.nextDouble() * peakFactor >= getRateFactor());
  }

  private double getRateFactor() {
    if (offsetNs < 0) {
      // The ramp is quadratic, to leave the JIT compilers most of the CPU at first.
      double progress = Math.min(1, (1 + offsetNs / (double) warmUpNs) / RAMP_FRACTION);
      return progress * progress;
    }
    Bursts bursts = workload.bursts();
    if (bursts == null) {
      return 1;
    }
    double periodNs = bursts.everySeconds() * 1e9;
    return offsetNs % periodNs >= periodNs - bursts.durationMs() * 1e6 ? bursts.rateFactor() : 1;
  }
}
