package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.OutcomeOutboxTest.QueuedExecutor;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.storage.archive.ArchiveSettings;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disk stalls until the test runs its tasks. IDs of equal length have the same hash. */
class ArchiveLookupsTest {
  private static final Group STORED = createGroup(0, "stored");
  private static final Group COLLIDING = createGroup(0, "absent");

  private final QueuedExecutor disk = new QueuedExecutor();
  private ShardArchive archive;

  @BeforeEach
  void openArchive() throws IOException {
    ArchiveSettings settings =
        new ArchiveSettings(2, (id, key) -> id.toId().text().length(), new Random(0), name -> disk);
    archive =
        new ArchiveStore(new MemoryDisk().getRoot(), new DiskFaults(), settings).openArchive(0);
  }

  @Test
  void newGroupStartsWhileAResubmissionWaitsForTheDisk() {
    ScriptedShard script = new ScriptedShard(archive).electLeader();
    script.submitGroup(STORED);
    script.commitLog();
    script.electLeader().commitLog();
    disk.awaitTasks();
    script.advanceTime(1);
    script.takeMessages(CLIENT);
    script.takeVenueMessages(0);

    script.submitGroup(STORED);
    script.shard.readStatus(script.createRequester(), COLLIDING.id());
    script.submitGroup(createGroup(0, "new"));
    script.commitLog();
    assertThat(script.takeVenueMessages(0)).filteredOn(Reserve.class::isInstance).hasSize(1);
    assertThat(script.takeMessages(CLIENT)).isEmpty();

    for (int step = 0; step < 2; step++) {
      disk.awaitTasks();
      script.advanceTime(1);
      script.commitLog();
    }
    assertThat(script.takeVenueMessages(0)).filteredOn(Reserve.class::isInstance).isEmpty();
    assertThat(script.takeMessages(CLIENT))
        .satisfiesExactly(
            reply -> assertThat(reply).isInstanceOf(SubmitReply.class),
            reply -> assertThat(reply.toString()).contains("NOT_FOUND"));
  }

  /** With later appends, the ID's index entry has also left the memory. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void findsAnIdThatIsAppendedAfterItsRead(int laterCount) {
    ArchiveLookups lookups = new ArchiveLookups(archive);
    List<Optional<FinalGroup>> results = new ArrayList<>();
    appendGroup(STORED);
    lookups.findGroup(
        COLLIDING.id(), group -> results.add(Optional.ofNullable(group)), failure -> {});
    disk.awaitTasks();

    FinalGroup expected = appendGroup(COLLIDING);
    for (int index = 0; index < laterCount; index++) {
      appendGroup(createGroup(0, "later-" + index));
    }
    for (int step = 0; step < 2; step++) {
      disk.awaitTasks();
      lookups.poll();
    }

    assertThat(results).containsExactly(Optional.of(expected));
  }

  @Test
  void boundsThePendingLookups() {
    ArchiveLookups lookups = new ArchiveLookups(archive);
    List<ArchiveLookups.Failure> failures = new ArrayList<>();
    appendGroup(STORED);

    for (int count = 0; count <= 16_384; count++) {
      lookups.findGroup(STORED.id(), group -> {}, failures::add);
    }

    assertThat(failures).containsExactly(ArchiveLookups.Failure.TOO_MANY_PENDING);
  }

  private FinalGroup appendGroup(Group group) {
    FinalGroup stored = new FinalGroup(archive.getSize(), group, Outcome.ofCommit(List.of()));
    archive.appendIfAbsent(group.id(), archive.getSize(), stored);
    return stored;
  }
}
