package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.OutcomeOutboxTest.QueuedExecutor;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.client.LeaderTiming;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.session.VenueTiming;
import io.leglock.protocol.metrics.StageHistogram;
import io.leglock.storage.archive.ArchiveSettings;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader's stages cover all the time from a submission to its reply. */
class StageTimingTest {
  private static final int SAMPLED_SEQUENCE = 127;

  private final QueuedExecutor disk = new QueuedExecutor();
  private ScriptedShard script;

  @BeforeEach
  void skipUnsampledSequences() throws IOException {
    ArchiveSettings settings =
        new ArchiveSettings(1_000, GroupKey::computeHash, new Random(0), name -> disk);
    ArchiveStore store = new ArchiveStore(new MemoryDisk().getRoot(), new DiskFaults(), settings);
    script = new ScriptedShard(store.openArchive(0)).electLeader();
    for (int sequence = 0; sequence < SAMPLED_SEQUENCE; sequence++) {
      script.submitGroup(createGroup(0, "unsampled-" + sequence));
      script.commitLog();
      receiveVotes(sequence);
      script.commitLog();
      receiveAcknowledgement(0, sequence);
      receiveAcknowledgement(1, sequence);
      script.commitLog();
      disk.awaitTasks();
      script.advanceTime(1);
    }
    script.discardMessages();
  }

  @Test
  void stagesAddUpToTheTimeUntilTheReply() {
    long submittedNs = script.lane.getNowNs();
    script.submitGroup(createGroup(0, "sampled"));
    script.advanceTime(1);
    script.commitLog();
    script.advanceTime(8);
    receiveVotes(SAMPLED_SEQUENCE);
    script.advanceTime(2);
    script.commitLog();
    script.advanceTime(5);
    script.receiveFrom(0, new VenueTiming(0, SAMPLED_SEQUENCE, 4_000_000, 0, 0));
    receiveAcknowledgement(0, SAMPLED_SEQUENCE);
    script.advanceTime(3);
    script.commitLog();
    script.advanceTime(9);
    assertThat(script.takeMessages(CLIENT)).isEmpty();
    disk.awaitTasks();
    script.advanceTime(1);

    long elapsedNs = script.lane.getNowNs() - submittedNs;
    assertThat(script.takeMessages(CLIENT))
        .hasExactlyElementsOfTypes(LeaderTiming.class, SubmitReply.class)
        .startsWith(new LeaderTiming(1, elapsedNs));
    Map<String, Long> microsByStage = readStageMicros();
    assertThat(microsByStage)
        .containsEntry("confirm_injected", 4_000L)
        .containsEntry("archive_sync", 10_000L);
    assertThat(microsByStage.values().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(elapsedNs / 1_000);
  }

  private void receiveVotes(long sequence) {
    script.receiveYesVote(0, sequence);
    script.receiveYesVote(1, sequence);
  }

  private void receiveAcknowledgement(int venue, long sequence) {
    script.receiveFrom(venue, new Resolved(0, sequence, Verdict.COMMIT, script.getFirstEpoch()));
  }

  private Map<String, Long> readStageMicros() {
    Map<String, Long> microsByStage = new HashMap<>();
    script
        .lane
        .getMetrics()
        .forEach(
            (series, value) -> {
              if (series.name().equals(StageHistogram.NAME + "_sum")) {
                microsByStage.put(series.labels().get(1), value);
              }
            });
    return microsByStage;
  }
}
