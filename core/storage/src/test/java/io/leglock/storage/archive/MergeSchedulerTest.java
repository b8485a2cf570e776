package io.leglock.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergeSchedulerTest {
  private static final long KEY_MULTIPLIER = 0xD1342543DE82EF95L;

  /** Four runs of this size take three steps to merge. */
  private static final int LARGE = 40_000;

  private static final int SMALL = 100;

  private long freeBytes = Long.MAX_VALUE;
  private final MergeScheduler scheduler = new MergeScheduler(byteCount -> byteCount <= freeBytes);
  private RunSet firstShard;
  private RunSet secondShard;
  @TempDir Path directory;

  @BeforeEach
  void openRunSets() throws IOException {
    FileCache cache = FileCache.createForProcess();
    firstShard = new RunSet(directory.resolve("first"), KEY_MULTIPLIER, Long.MAX_VALUE, cache);
    secondShard = new RunSet(directory.resolve("second"), KEY_MULTIPLIER, Long.MAX_VALUE, cache);
    scheduler.addRunSet(firstShard);
    scheduler.addRunSet(secondShard);
  }

  @AfterEach
  void closeRunSets() throws IOException {
    for (RunSet runSet : List.of(firstShard, secondShard)) {
      scheduler.removeRunSet(runSet);
      runSet.close();
    }
    scheduler.close();
  }

  @Test
  void suspendsALargeMergeForSmallMergesOfAnyShard() throws IOException {
    addRuns(firstShard, 4, LARGE);
    scheduler.tryAdvanceMerge();
    addRuns(firstShard, 4, SMALL);
    addRuns(secondShard, 4, SMALL);

    scheduler.tryAdvanceMerge();
    scheduler.tryAdvanceMerge();

    assertRuns(firstShard, LARGE, LARGE, LARGE, LARGE, 4 * SMALL);
    assertRuns(secondShard, 4 * SMALL);
    runMerges();
    assertRuns(firstShard, 4 * LARGE, 4 * SMALL);
  }

  @Test
  void finishesAStartedMergeBeforeASlightlySmallerOne() throws IOException {
    int slightlySmaller = LARGE - 1_000;
    addRuns(secondShard, 4, LARGE);
    scheduler.tryAdvanceMerge();
    addRuns(firstShard, 4, slightlySmaller);

    scheduler.tryAdvanceMerge();
    scheduler.tryAdvanceMerge();

    assertRuns(firstShard, slightlySmaller, slightlySmaller, slightlySmaller, slightlySmaller);
    assertRuns(secondShard, 4 * LARGE);
  }

  /** Only the last input and the three runs after it would be less work than the started merge. */
  @Test
  void givesNoRunToTwoMerges() throws IOException {
    addRuns(firstShard, 1, SMALL);
    addRuns(firstShard, 2, 2 * LARGE);
    addRuns(firstShard, 1, SMALL);
    scheduler.tryAdvanceMerge();
    freeBytes = 4L * LARGE * RunFormat.ENTRY_BYTES;
    addRuns(firstShard, 3, SMALL);

    runMerges();

    assertRuns(firstShard, 4 * LARGE + 2 * SMALL, SMALL, SMALL, SMALL);
  }

  @Test
  void continuesUntilTheReplacedRunsAreFreed() throws IOException {
    addRuns(firstShard, 4, 4 * LARGE);
    while (firstShard.getRunCount() > 1) {
      assertThat(scheduler.tryAdvanceMerge()).isTrue();
    }
    assertThat(countFiles("first")).isEqualTo(1);

    assertThat(scheduler.tryAdvanceMerge()).isTrue();
    assertThat(scheduler.tryAdvanceMerge()).isFalse();

    assertRuns(firstShard, 16 * LARGE);
  }

  @Test
  void mergesABacklogToAtMostThreeRunsOfEachSize() throws IOException {
    addRuns(firstShard, 27, SMALL);

    runMerges();

    assertRuns(firstShard, 16 * SMALL, 4 * SMALL, 4 * SMALL, SMALL, SMALL, SMALL);
  }

  @Test
  void startsAMergeOnlyWithSpaceForTwiceItsEntries() throws IOException {
    addRuns(firstShard, 4, SMALL);
    freeBytes = 2 * 4 * SMALL * RunFormat.ENTRY_BYTES - 1;

    assertThat(scheduler.tryAdvanceMerge()).isFalse();

    freeBytes++;
    runMerges();
    assertRuns(firstShard, 4 * SMALL);
  }

  @Test
  void cancelsAMergeWhoseRemainderNoLongerFits() throws IOException {
    addRuns(firstShard, 4, LARGE);
    scheduler.tryAdvanceMerge();
    freeBytes = LARGE * RunFormat.ENTRY_BYTES;

    assertThat(scheduler.tryAdvanceMerge()).isFalse();

    assertThat(countFiles("first")).isEqualTo(4);
    assertRuns(firstShard, LARGE, LARGE, LARGE, LARGE);
  }

  @Test
  void neverUsesAClosedRunSetAsAnEmptyOne() throws IOException {
    addRuns(firstShard, 1, SMALL);
    firstShard.close();

    assertThatThrownBy(() -> firstShard.collectOffsets(0, new LongArrayList()))
        .hasMessageContaining("is closed");
    assertThatThrownBy(() -> firstShard.addRun(new IndexBatch(0), new ArchivePrefix(200, 200)))
        .hasMessageContaining("is closed");
    assertThat(countFiles("first")).isEqualTo(1);
  }

  @Test
  void deletesTheOutputOfACancelledMerge() throws IOException {
    addRuns(firstShard, 4, LARGE);
    scheduler.tryAdvanceMerge();
    assertThat(countFiles("first")).isEqualTo(5);

    scheduler.removeRunSet(firstShard);

    assertThat(scheduler.tryAdvanceMerge()).isFalse();
    assertThat(countFiles("first")).isEqualTo(4);
    assertRuns(firstShard, LARGE, LARGE, LARGE, LARGE);
  }

  private void runMerges() throws IOException {
    while (scheduler.tryAdvanceMerge()) {}
  }

  private long countFiles(String directoryName) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve(directoryName))) {
      return files.count();
    }
  }

  /** Adds runs in which each position has one key, whose offset is the position. */
  private static void addRuns(RunSet runSet, int runCount, int entryCount) throws IOException {
    for (int run = 0; run < runCount; run++) {
      long firstPosition = runSet.getPrefix().groupCount();
      long endPosition = firstPosition + entryCount;
      IndexBatch batch = new IndexBatch(entryCount);
      for (long position = firstPosition; position < endPosition; position++) {
        batch.addOffset(position * KEY_MULTIPLIER, position);
      }
      runSet.addRun(batch, new ArchivePrefix(endPosition, endPosition));
    }
  }

  private static void assertRuns(RunSet runSet, Integer... expectedEntryCounts) {
    assertThat(runSet.listRuns())
        .extracting(IndexRun::getEntryCount)
        .containsExactly(expectedEntryCounts);
    for (long position = 0; position < runSet.getPrefix().groupCount(); position += 37) {
      LongArrayList offsets = new LongArrayList();
      runSet.collectOffsets(position * KEY_MULTIPLIER, offsets);
      assertThat(offsets.toLongArray()).containsExactly(position);
    }
  }
}
