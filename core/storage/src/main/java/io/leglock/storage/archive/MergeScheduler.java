package io.leglock.storage.archive;

import io.leglock.storage.log.CorruptLogException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Merges the index runs of all of a node's shards. Each step goes to the merge with the least work
 * left. A large merge takes minutes, and every lookup probes the runs that are added meanwhile, so
 * their merges must not wait for it. See journal/large-archive.md.
 *
 * <p>The monitor is held for a whole step.
 */
final class MergeScheduler implements Closeable {
  /** An entry is rewritten once for each fourfold growth of its shard. */
  private static final int MERGE_WIDTH = 4;

  /** Limits merges to about 70 MB/s, which leaves the disk to the write-ahead logs. */
  static final long STEP_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(15);

  private final LongPredicate hasSpaceFor;
  private final Set<RunSet> runSets = new CopyOnWriteArraySet<>();
  private final Set<RunMerge> startedMerges = new LinkedHashSet<>();
  private final DeletedFiles deletedFiles = new DeletedFiles();

  /**
   * A merge starts if {@code hasSpaceFor} accepts twice the bytes of its entries, and is cancelled
   * once that rejects the bytes of the remaining ones.
   */
  MergeScheduler(LongPredicate hasSpaceFor) {
    this.hasSpaceFor = hasSpaceFor;
  }

  void addRunSet(RunSet runSet) {
    runSets.add(runSet);
  }

  /** Cancels the merges of {@code runSet}, and reads none of its runs afterwards. */
  synchronized void removeRunSet(RunSet runSet) throws IOException {
    runSets.remove(runSet);
    endMerges(merge -> merge.runSet == runSet);
  }

  /** Deletes {@code file}, and frees its blocks in the following steps. */
  synchronized void deleteFile(Path file) throws IOException {
    deletedFiles.deleteFile(file);
  }

  /** Every run set must have been removed. */
  @Override
  public synchronized void close() throws IOException {
    deletedFiles.close();
  }

  /** Frees a part of the replaced runs and advances one merge. Returns false if neither was due. */
  synchronized boolean tryAdvanceMerge() throws IOException {
    deletedFiles.freeStep();
    endMerges(RunMerge::hasDamagedInput);
    endMerges(merge -> !hasSpaceFor.test(merge.countRemainingEntries() * RunFormat.ENTRY_BYTES));
    List<RunMerge> merges = new ArrayList<>(startedMerges);
    runSets.forEach(runSet -> merges.addAll(planMerges(runSet)));
    if (merges.isEmpty()) {
      return !deletedFiles.isEmpty();
    }
    RunMerge merge =
        Collections.min(merges, Comparator.comparingLong(RunMerge::countRemainingEntries));
    startedMerges.add(merge);
    try {
      merge.writeStep(deletedFiles);
    } catch (CorruptLogException e) {
      // The merge is planned again once the damaged input is rebuilt.
      endMerges(merge::equals);
    }
    endMerges(RunMerge::isComplete);
    return true;
  }

  private void endMerges(Predicate<RunMerge> shouldEnd) throws IOException {
    for (RunMerge merge : startedMerges.stream().filter(shouldEnd).toList()) {
      startedMerges.remove(merge);
      merge.close();
    }
  }

  /** Returns merges that share no input with each other or with a started merge. */
  private List<RunMerge> planMerges(RunSet runSet) {
    List<IndexRun> runs = runSet.listRuns();
    List<RunMerge> merges = new ArrayList<>();
    int first = 0;
    while (first + MERGE_WIDTH <= runs.size()) {
      RunMerge merge = new RunMerge(runSet, runs.subList(first, first + MERGE_WIDTH));
      if (hasSimilarSizes(merge.inputs) && canStart(merge)) {
        merges.add(merge);
        first += MERGE_WIDTH;
      } else {
        first++;
      }
    }
    return merges;
  }

  /** One-sided, so that a merge absorbs small runs that larger ones have overtaken. */
  private static boolean hasSimilarSizes(List<IndexRun> inputs) {
    return inputs.get(0).getEntryCount() <= 2 * inputs.get(MERGE_WIDTH - 1).getEntryCount();
  }

  private boolean canStart(RunMerge merge) {
    long entryCount = merge.countRemainingEntries();
    return !merge.hasDamagedInput()
        && !merge.spansGap()
        && entryCount <= RunFormat.MAX_ENTRY_COUNT
        && hasSpaceFor.test(2 * entryCount * RunFormat.ENTRY_BYTES)
        && startedMerges.stream()
            .allMatch(other -> Collections.disjoint(other.inputs, merge.inputs));
  }
}
