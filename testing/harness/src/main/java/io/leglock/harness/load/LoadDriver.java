package io.leglock.harness.load;

import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.metrics.StageHistogram;
import io.leglock.transport.ActorHost;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Sends one thread's arrivals. The load is open-loop: no reply, and no lack of one, changes when a
 * group is due.
 */
final class LoadDriver extends ClientDriver {
  /** Timers fire on multiples of this, so that a high rate does not wake the thread per group. */
  private static final long TIMER_RESOLUTION_NS = 500_000;

  /** A histogram that resizes itself does so by an exception, which deoptimizes the send loop. */
  private static final long MAX_SEND_LAG_MICROS = TimeUnit.DAYS.toMicros(365);

  private final RunClock clock;
  private final Queue<Iterator<Arrival>> phases;
  private final OutcomeProber prober;
  private final BasketMix baskets;
  private final LoadMarkets markets;
  private final double probeRatio;
  private final int latestGroupLimit;
  private final Queue<Group> latestGroups = new ArrayDeque<>();
  private final LoadCounters counters;

  /** Of the committed groups only, like the other stages. */
  private final StageHistogram sendLagStage;

  private final Histogram sendLagMicros = new Histogram(MAX_SEND_LAG_MICROS, 3);
  private @Nullable Arrival nextArrival;
  private double probeCredit;

  /** Valid once finished. Other threads read it. */
  volatile boolean areStreamsCaughtUp;

  LoadDriver(
      ClientPool clients,
      RunClock clock,
      List<Iterator<Arrival>> phases,
      OutcomeProber prober,
      double probeRatio,
      double initialProbeCredit,
      int latestGroupLimit,
      LoadCounters counters,
      StageHistogram sendLagStage,
      BasketMix baskets,
      LoadMarkets markets) {
    super(clients);
    this.clock = clock;
    this.baskets = baskets;
    this.markets = markets;
    this.phases = new ArrayDeque<>(phases);
    this.prober = prober;
    this.probeRatio = probeRatio;
    probeCredit = initialProbeCredit;
    this.latestGroupLimit = latestGroupLimit;
    this.counters = counters;
    this.sendLagStage = sendLagStage;
    nextArrival = takeArrival();
  }

  @Override
  public long poll(long nowNs) {
    sendDueArrivals(nowNs);
    prober.sendDueRequests(nowNs);
    long deadlineNs = Math.min(nowNs + MAX_POLL_INTERVAL_NS, prober.getDeadlineNs());
    if (nextArrival == null) {
      boolean isIdle = prober.isFinished() && clients.isIdle();
      areStreamsCaughtUp = isIdle && clients.areStreamsCaughtUp();
      finished = isIdle;
      return deadlineNs;
    }
    long dueNs = clock.originNs() + nextArrival.offsetNs();
    return dueNs <= nowNs
        ? nowNs
        : Math.min(deadlineNs, dueNs + Math.floorMod(-dueNs, TIMER_RESOLUTION_NS));
  }

  List<Group> listLatestGroups(int count) {
    return latestGroups.stream().skip(Math.max(0, latestGroups.size() - count)).toList();
  }

  void beginFinalReads(Set<Integer> deadNodes) {
    prober.beginFinalReads(deadNodes);
  }

  /** Returns how late each group of the measured period was sent. Valid once finished. */
  Histogram getSendLagMicros() {
    return sendLagMicros;
  }

  private void sendDueArrivals(long nowNs) {
    long offsetNs = nowNs - clock.originNs();
    for (int count = 0; count < MAX_BATCH_SIZE; count++) {
      if (nextArrival == null || nextArrival.offsetNs() > offsetNs) {
        return;
      }
      Arrival basket = baskets.findBasket(nextArrival);
      Arrival arrival = basket != null ? basket : markets.mapNames(nextArrival);
      long sentNs = ActorHost.getNowNs();
      long lagNs = sentNs - clock.originNs() - arrival.offsetNs();
      if (arrival.offsetNs() >= 0) {
        sendLagMicros.recordValue(lagNs / 1_000);
      }
      RecordingClient client = clients.selectClient(arrival.group());
      client.submitArrival(arrival, result -> onResult(client, arrival, lagNs, result), sentNs);
      latestGroups.add(arrival.group());
      if (latestGroups.size() > latestGroupLimit) {
        latestGroups.remove();
      }
      probeCredit += probeRatio;
      if (probeCredit >= 1) {
        probeCredit--;
        prober.startProbe(arrival.group(), nowNs);
      }
      nextArrival = takeArrival();
    }
  }

  private void onResult(RecordingClient client, Arrival arrival, long lagNs, GroupResult result) {
    GroupStatus status = result.status();
    baskets.recordResult(arrival.group(), result.outcome(), markets.getMarkets());
    counters.countResult(arrival, status);
    if (status == GroupStatus.COMMITTED) {
      sendLagStage.recordDuration(lagNs);
    }
    if (status == GroupStatus.UNKNOWN) {
      prober.addUnknownGroup(arrival.group());
    } else if (result.outcome() != null && !result.replayed()) {
      client.expectStreamEvent();
    }
  }

  private @Nullable Arrival takeArrival() {
    while (!phases.isEmpty() && !phases.element().hasNext()) {
      phases.remove();
    }
    return phases.isEmpty() ? null : phases.element().next();
  }
}
