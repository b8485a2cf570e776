package io.leglock.storage.archive;

import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.log.CorruptLogException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The runs that index a prefix of one shard's archive, oldest first. The actor looks keys up, the
 * index thread adds runs and the merge thread replaces them. The monitor of this object is held
 * only for a lookup or a change of the list, so a replaced run can be unmapped at once.
 */
final class RunSet implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunSet.class);
  private static final String FILE_SUFFIX = ".run";

  final FileCache cache;

  private final Path directory;
  private final long keyMultiplier;
  private final List<IndexRun> runs = new ArrayList<>();
  private final List<IndexRun> candidateRuns = new ArrayList<>();
  private final long[] filterLine = new long[RunFormat.DATA_WORDS_PER_LINE];
  private long[] checkWords = new long[0];
  private boolean isClosed;
  private volatile int runCount;

  /**
   * Opens the longest chain of valid runs in {@code directory} that ends by {@code maxEndOffset},
   * and deletes all other files.
   */
  RunSet(Path directory, long keyMultiplier, long maxEndOffset, FileCache cache)
      throws IOException {
    this.cache = cache;
    this.directory = directory;
    this.keyMultiplier = keyMultiplier;
    if (!DurableFiles.exists(directory)) {
      return;
    }
    List<IndexRun> storedRuns = openValidRuns();
    // A crash can leave the inputs of a merge beside its output, which sorts first.
    storedRuns.sort(
        Comparator.comparing(
            IndexRun::getFooter,
            Comparator.comparingLong(IndexRun.Footer::firstPosition)
                .thenComparingInt(footer -> -footer.entryCount())));
    for (IndexRun run : storedRuns) {
      if (run.getFooter().firstPosition() == getPrefix().groupCount()
          && run.getFooter().keyMultiplier() == keyMultiplier
          && run.getFooter().prefix().endOffset() <= maxEndOffset) {
        runs.add(run);
      } else {
        run.close();
        Files.delete(run.getPath());
      }
    }
    runCount = runs.size();
    // A deleted run must not reappear once the group file has grown past its end offset again.
    DurableFiles.syncPath(directory);
  }

  /** Does not wait for the monitor, which a lookup holds while it reads from the disk. */
  int getRunCount() {
    return runCount;
  }

  synchronized ArchivePrefix getPrefix() {
    requireOpen();
    return runs.isEmpty() ? ArchivePrefix.EMPTY : runs.get(runs.size() - 1).getFooter().prefix();
  }

  synchronized void collectOffsets(long key, LongArrayList offsets) {
    requireOpen();
    candidateRuns.clear();
    int pinnedCount = 0;
    try {
      for (; pinnedCount < runs.size(); pinnedCount++) {
        runs.get(pinnedCount).pinSummaries();
      }
      collectCandidateRuns(key);
    } catch (InternalError e) {
      // The error does not say which mapping failed. If none fails again, no filter is used.
      runs.forEach(run -> run.verifyFilterLine(key));
      candidateRuns.clear();
      candidateRuns.addAll(runs);
    } finally {
      while (pinnedCount > 0) {
        runs.get(--pinnedCount).unpinSummaries();
      }
    }
    for (int index = 0; index < candidateRuns.size(); index++) {
      candidateRuns.get(index).collectOffsets(key, offsets);
    }
  }

  private void collectCandidateRuns(long key) {
    if (checkWords.length < runs.size()) {
      checkWords = new long[runs.size()];
    }
    // Each load misses the cache and the TLB. Nothing here depends on one, so the misses overlap.
    for (int index = 0; index < runs.size(); index++) {
      checkWords[index] = runs.get(index).readCheckWord(key);
    }
    for (int index = 0; index < runs.size(); index++) {
      if (runs.get(index).mayContain(key, checkWords[index], filterLine)) {
        candidateRuns.add(runs.get(index));
      }
    }
  }

  synchronized @Nullable IndexRun findDamagedRun() {
    return runs.stream().filter(IndexRun::isDamaged).findFirst().orElse(null);
  }

  /** Returns the groups that precede those of {@code run}. */
  synchronized ArchivePrefix getPrefixBefore(IndexRun run) {
    int index = runs.indexOf(run);
    return index == 0 ? ArchivePrefix.EMPTY : runs.get(index - 1).getFooter().prefix();
  }

  /** Returns the runs, which only the merge thread may replace. */
  synchronized List<IndexRun> listRuns() {
    return List.copyOf(runs);
  }

  /** Stores {@code batch}, which extends the indexed groups to {@code prefix}. */
  void addRun(IndexBatch batch, ArchivePrefix prefix) throws IOException {
    replaceRuns(List.of(), List.of(writeRun(batch, getPrefix().groupCount(), prefix)));
  }

  /** Stores {@code batch} as a run that is not yet in this set. */
  IndexRun writeRun(IndexBatch batch, long firstPosition, ArchivePrefix prefix) throws IOException {
    ByteBuffer entries = batch.sortEntries();
    IndexRun.Footer footer =
        new IndexRun.Footer(
            entries.limit() / RunFormat.ENTRY_BYTES, keyMultiplier, firstPosition, prefix);
    DurableFiles.createPrivateDirectories(directory);
    try (RunWriter writer =
        createWriter(footer, List.of(new EntryCursor(List.of(entries).iterator())))) {
      while (!writer.isComplete()) {
        writer.writeStep();
      }
      return writer.publishRun(cache);
    }
  }

  RunWriter createWriter(IndexRun.Footer footer, List<EntryCursor> sources) throws IOException {
    String fileName = footer.firstPosition() + "-" + footer.prefix().groupCount() + FILE_SUFFIX;
    return new RunWriter(directory.resolve(fileName), footer, sources);
  }

  /**
   * Puts {@code newRuns} in place of {@code replacedRuns}, or last. The caller then closes and
   * deletes those.
   */
  void replaceRuns(List<IndexRun> replacedRuns, List<IndexRun> newRuns) throws IOException {
    synchronized (this) {
      runs.addAll(
          replacedRuns.isEmpty() ? runs.size() : runs.indexOf(replacedRuns.get(0)), newRuns);
      runs.removeAll(replacedRuns);
      runCount = runs.size();
    }
    DurableFiles.syncPath(directory);
  }

  /** Unmaps the runs, so {@link MergeScheduler#removeRunSet} must come first. */
  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    while (!runs.isEmpty()) {
      runs.remove(0).close();
    }
  }

  /** A closed set has no runs, which a late caller must not take for an empty index. */
  private void requireOpen() {
    if (isClosed) {
      throw new IllegalStateException("the index in " + directory + " is closed");
    }
  }

  private List<IndexRun> openValidRuns() throws IOException {
    List<IndexRun> validRuns = new ArrayList<>();
    for (Path file : DurableFiles.listEntries(directory)) {
      try {
        if (file.toString().endsWith(FILE_SUFFIX)) {
          validRuns.add(IndexRun.open(file, cache));
          continue;
        }
      } catch (CorruptLogException e) {
        LOGGER.warn("Rebuilding the index from the group file, because {}", e.getMessage());
      }
      Files.delete(file);
    }
    return validRuns;
  }
}
