package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.OutcomeOutbox;
import io.leglock.coordinator.Requester;
import io.leglock.protocol.message.client.LeaderTiming;
import io.leglock.protocol.message.session.VenueTiming;
import io.leglock.protocol.metrics.Stage;
import io.leglock.protocol.metrics.StageHistogram;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Times the {@link Stage stages} of sampled groups at their leader. */
final class StageTimer {
  /** The times of one group's steps, on the leader's clock. */
  static final class Sample {
    private long begunNs;
    private long votedNs;
    private long decidedNs;
    private long executedNs;
    private @Nullable VenueTiming latestTiming;
    private @Nullable VenueTiming voteTiming;
    private @Nullable VenueTiming confirmTiming;
  }

  private static final List<Stage> VOTE_STAGES =
      List.of(Stage.VOTE_NETWORK, Stage.VOTE_INJECTED, Stage.VOTE_ENGINE, Stage.VOTE_FSYNC);
  private static final List<Stage> CONFIRM_STAGES =
      List.of(
          Stage.CONFIRM_NETWORK, Stage.CONFIRM_INJECTED, Stage.CONFIRM_ENGINE, Stage.CONFIRM_FSYNC);
  private static final VenueTiming NO_TIMING = new VenueTiming(0, 0, 0, 0, 0);

  private final LaneContext lane;
  private final OutcomeOutbox outbox;
  private final Map<Stage, StageHistogram> histograms = new EnumMap<>(Stage.class);

  StageTimer(LaneContext lane, OutcomeOutbox outbox) {
    this.lane = lane;
    this.outbox = outbox;
    for (Stage stage : EnumSet.complementOf(EnumSet.of(Stage.CLIENT, Stage.GATEWAY))) {
      histograms.put(stage, new StageHistogram(lane.getMetrics(), stage));
    }
  }

  void onBegun(LeaderGroupState group) {
    if (Stage.isSampled(group.getSequence())) {
      Sample sample = new Sample();
      sample.begunNs = lane.getNowNs();
      group.sample = sample;
    }
  }

  void onVenueTiming(@Nullable LeaderGroupState group, VenueTiming timing) {
    Sample sample = group == null ? null : group.sample;
    if (sample != null) {
      sample.latestTiming = timing;
    }
  }

  /** Follows each answer of a venue, which may have completed a round trip. */
  void onAnswerHandled(LeaderGroupState group) {
    Sample sample = group.sample;
    if (sample == null) {
      return;
    }
    if (sample.votedNs == 0 && group.getProposal() == LeaderGroupState.Proposal.COMMIT) {
      sample.votedNs = lane.getNowNs();
      sample.voteTiming = sample.latestTiming;
    } else if (sample.decidedNs != 0
        && sample.executedNs == 0
        && group.getProposal() != LeaderGroupState.Proposal.COMMIT) {
      sample.executedNs = lane.getNowNs();
      sample.confirmTiming = sample.latestTiming;
    }
    sample.latestTiming = null;
  }

  void onCommitDecided(LeaderGroupState group) {
    Sample sample = group.sample;
    if (sample != null) {
      sample.decidedNs = lane.getNowNs();
    }
  }

  /** Precedes the replies of {@code group}, of which the first is timed. */
  void onCommitted(LeaderGroupState group) {
    Sample sample = group.sample;
    Requester requester = sample == null ? null : group.findFirstRequester();
    if (sample == null || sample.executedNs == 0 || requester == null) {
      return;
    }
    recordStage(Stage.QUEUE, group.admittedNs - group.receivedNs);
    recordStage(Stage.BEGIN_LOG, sample.begunNs - group.admittedNs);
    recordRoundTrip(VOTE_STAGES, sample.votedNs - sample.begunNs, sample.voteTiming);
    recordStage(Stage.DECISION_LOG, sample.decidedNs - sample.votedNs);
    recordRoundTrip(CONFIRM_STAGES, sample.executedNs - sample.decidedNs, sample.confirmTiming);
    recordStage(Stage.OUTCOME_LOG, lane.getNowNs() - sample.executedNs);

    long receivedNs = group.receivedNs;
    long outcomeNs = lane.getNowNs();
    outbox.addSyncListener(
        () -> {
          recordStage(Stage.ARCHIVE_SYNC, lane.getNowNs() - outcomeNs);
          requester.sendReply(
              new LeaderTiming(requester.requestId(), Math.max(0, lane.getNowNs() - receivedNs)));
        });
  }

  private void recordRoundTrip(
      List<Stage> stages, long durationNs, @Nullable VenueTiming reported) {
    VenueTiming timing = Objects.requireNonNullElse(reported, NO_TIMING);
    recordStage(
        stages.get(0), durationNs - timing.injectedNs() - timing.engineNs() - timing.fsyncNs());
    recordStage(stages.get(1), timing.injectedNs());
    recordStage(stages.get(2), timing.engineNs());
    recordStage(stages.get(3), timing.fsyncNs());
  }

  private void recordStage(Stage stage, long durationNs) {
    Objects.requireNonNull(histograms.get(stage)).recordDuration(durationNs);
  }
}
