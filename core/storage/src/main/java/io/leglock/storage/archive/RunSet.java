package io.leglock.storage.archive;

import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.MarkerFile;
import io.leglock.storage.log.CorruptLogException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The runs that index a prefix of one shard's archive, oldest first. The actor tests their filters,
 * other threads read them, the index thread adds runs and the merge thread replaces them. No holder
 * of this object's monitor waits for the disk, so the actor does not either.
 *
 * <p>A gap is a range of that prefix without a run: the groups that a new replica has yet to copy,
 * or those of a damaged run. A marker stores its end. While there is one, every lookup fails.
 */
final class RunSet implements Closeable {
  /** The groups after {@code start}, up to {@code end}. */
  record Gap(ArchivePrefix start, ArchivePrefix end) {}

  private static final Pattern GAP_MARKER_NAME = Pattern.compile("(\\d{1,18})\\.gap");
  private static final Logger LOGGER = LoggerFactory.getLogger(RunSet.class);
  private static final String FILE_SUFFIX = ".run";

  /** Larger runs are loaded after the opening, whose time then does not grow with the archive. */
  private static final int MAX_OPENING_LOAD_BUCKET_COUNT = 32;

  final FileCache cache;

  private final Path directory;
  private final long keyMultiplier;
  private final List<IndexRun> runs = new ArrayList<>();

  /**
   * Is shared while a thread reads runs outside the monitor, so that none is unmapped meanwhile.
   */
  private final ReadWriteLock unmapLock = new ReentrantReadWriteLock();

  private final long[] filterLine = new long[RunFormat.DATA_WORDS_PER_LINE];
  private long[] checkWords = new long[0];
  private final NavigableMap<Long, ArchivePrefix> gapEndsByPosition = new TreeMap<>();
  private boolean isClosed;
  private volatile boolean hasGap;
  private volatile int runCount;

  /**
   * Opens the longest chain of valid runs and gaps in {@code directory} that ends by {@code
   * maxEndOffset}, and deletes all other files.
   */
  RunSet(Path directory, long keyMultiplier, long maxEndOffset, FileCache cache)
      throws IOException {
    this.cache = cache;
    this.directory = directory;
    this.keyMultiplier = keyMultiplier;
    if (!DurableFiles.exists(directory)) {
      return;
    }
    NavigableMap<Long, ArchivePrefix> storedGapEnds = new TreeMap<>();
    List<IndexRun> storedRuns = openValidRuns(storedGapEnds);
    // A crash can leave the inputs of a merge beside its output, which sorts first.
    storedRuns.sort(
        Comparator.comparing(
            IndexRun::getFooter,
            Comparator.comparingLong(IndexRun.Footer::firstPosition)
                .thenComparingInt(footer -> -footer.entryCount())));
    for (IndexRun run : storedRuns) {
      restoreGaps(storedGapEnds.headMap(run.getFooter().firstPosition(), true), maxEndOffset);
      if (run.getFooter().firstPosition() == getPrefix().groupCount()
          && run.getFooter().keyMultiplier() == keyMultiplier
          && run.getFooter().prefix().endOffset() <= maxEndOffset) {
        runs.add(run);
      } else {
        run.close();
        Files.delete(run.getPath());
      }
    }
    restoreGaps(storedGapEnds, maxEndOffset);
    runCount = runs.size();
    // A deleted run must not reappear once the group file has grown past its end offset again.
    DurableFiles.syncPath(directory);
  }

  int getRunCount() {
    return runCount;
  }

  synchronized ArchivePrefix getPrefix() {
    requireOpen();
    return getPrefixBefore(Long.MAX_VALUE);
  }

  boolean hasGap() {
    return hasGap;
  }

  synchronized @Nullable Gap findFirstGap() {
    Map.Entry<Long, ArchivePrefix> end = gapEndsByPosition.firstEntry();
    return end == null ? null : new Gap(getPrefixBefore(end.getKey()), end.getValue());
  }

  /** Adds a gap in memory. {@link #storeGap} makes it durable. */
  synchronized void addGap(ArchivePrefix end) {
    gapEndsByPosition.put(end.groupCount(), end);
    hasGap = true;
  }

  /** The group file must be durable up to {@code end}, although its records may be missing. */
  void storeGap(ArchivePrefix end) throws IOException {
    getGapMarker(end.groupCount()).writeValue(end.endOffset());
  }

  /** Replaces {@code run} by a gap. Only the merge thread may call this. */
  void discardRun(IndexRun run) throws IOException {
    ArchivePrefix end = run.getFooter().prefix();
    storeGap(end);
    // A replacement may get the same name, so this precedes the gap.
    Files.deleteIfExists(run.getPath());
    synchronized (this) {
      addGap(end);
      runs.remove(run);
      runCount = runs.size();
    }
    awaitReaders();
    run.close();
  }

  /** May wait for the disk. */
  void collectOffsets(long key, LongArrayList offsets) {
    unmapLock.readLock().lock();
    try {
      for (IndexRun run : listCompleteRuns()) {
        run.collectOffsets(key, offsets);
      }
    } finally {
      unmapLock.readLock().unlock();
    }
  }

  /** Returns false only if the filters in memory show that {@code key} is absent. */
  synchronized boolean mayContain(long key) {
    requireOpen();
    int pinnedCount = 0;
    try {
      while (pinnedCount < runs.size() && runs.get(pinnedCount).tryPinSummaries()) {
        pinnedCount++;
      }
      return hasGap || pinnedCount < runs.size() || matchesAnyFilter(key);
    } catch (InternalError | CorruptLogException e) {
      // The caller's collectOffsets finds the run that has failed, and reports it.
      return true;
    } finally {
      while (pinnedCount > 0) {
        runs.get(--pinnedCount).unpinSummaries();
      }
    }
  }

  /** Loads a part of the summaries that the opening has not read. Returns false if none is left. */
  boolean tryLoadStep() {
    unmapLock.readLock().lock();
    try {
      return listRuns().stream().anyMatch(IndexRun::tryLoadStep);
    } finally {
      unmapLock.readLock().unlock();
    }
  }

  private synchronized List<IndexRun> listCompleteRuns() {
    requireOpen();
    if (hasGap) {
      throw new CorruptLogException(directory.toString(), 0, "the index has a gap");
    }
    return listRuns();
  }

  /** Returns once no thread reads a run that left the list before the call. */
  @SuppressWarnings("LockNotBeforeTry") // Nothing runs under the lock.
  private void awaitReaders() {
    unmapLock.writeLock().lock();
    unmapLock.writeLock().unlock();
  }

  private boolean matchesAnyFilter(long key) {
    if (checkWords.length < runs.size()) {
      checkWords = new long[runs.size()];
    }
    // Each load misses the cache and the TLB. Nothing here depends on one, so the misses overlap.
    for (int index = 0; index < runs.size(); index++) {
      checkWords[index] = runs.get(index).readCheckWord(key);
    }
    for (int index = 0; index < runs.size(); index++) {
      if (runs.get(index).mayContain(key, checkWords[index], filterLine)) {
        return true;
      }
    }
    return false;
  }

  synchronized @Nullable IndexRun findDamagedRun() {
    return runs.stream().filter(IndexRun::isDamaged).findFirst().orElse(null);
  }

  /** Returns the end of the last run that starts, or gap that ends, before {@code position}. */
  private ArchivePrefix getPrefixBefore(long position) {
    int runIndex = countRunsBefore(position) - 1;
    ArchivePrefix prefix =
        runIndex < 0 ? ArchivePrefix.EMPTY : runs.get(runIndex).getFooter().prefix();
    Map.Entry<Long, ArchivePrefix> gapEnd = gapEndsByPosition.lowerEntry(position);
    return gapEnd != null && gapEnd.getKey() > prefix.groupCount() ? gapEnd.getValue() : prefix;
  }

  private int countRunsBefore(long position) {
    return (int) runs.stream().filter(run -> run.getFooter().firstPosition() < position).count();
  }

  /** Returns the runs, which only the merge thread may replace. */
  synchronized List<IndexRun> listRuns() {
    return List.copyOf(runs);
  }

  /** Stores {@code batch}, which extends the indexed groups to {@code prefix}. */
  void addRun(IndexBatch batch, ArchivePrefix prefix) throws IOException {
    replaceRuns(List.of(), writeRun(batch, getPrefix().groupCount(), prefix));
  }

  /** Stores {@code batch}, which indexes {@code gap} from its start to {@code prefix}. */
  void fillGap(Gap gap, IndexBatch batch, ArchivePrefix prefix) throws IOException {
    replaceRuns(List.of(), writeRun(batch, gap.start().groupCount(), prefix));
    if (prefix.groupCount() == gap.end().groupCount()) {
      Files.deleteIfExists(getGapMarker(prefix.groupCount()).path());
      synchronized (this) {
        gapEndsByPosition.remove(prefix.groupCount());
        hasGap = !gapEndsByPosition.isEmpty();
      }
    }
  }

  private IndexRun writeRun(IndexBatch batch, long firstPosition, ArchivePrefix prefix)
      throws IOException {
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

  /** Adds {@code newRun} and removes {@code replacedRuns}, which the caller closes and deletes. */
  void replaceRuns(List<IndexRun> replacedRuns, IndexRun newRun) throws IOException {
    synchronized (this) {
      runs.add(countRunsBefore(newRun.getFooter().firstPosition()), newRun);
      runs.removeAll(replacedRuns);
      runCount = runs.size();
    }
    DurableFiles.syncPath(directory);
    if (!replacedRuns.isEmpty()) {
      awaitReaders();
    }
  }

  /** Unmaps the runs, so {@link MergeScheduler#removeRunSet} must come first. */
  @Override
  public void close() throws IOException {
    List<IndexRun> closedRuns;
    synchronized (this) {
      isClosed = true;
      closedRuns = listRuns();
      runs.clear();
    }
    awaitReaders();
    for (IndexRun run : closedRuns) {
      run.close();
    }
  }

  /** A closed set has no runs, which a late caller must not take for an empty index. */
  private void requireOpen() {
    if (isClosed) {
      throw new IllegalStateException("the index in " + directory + " is closed");
    }
  }

  /** The key multiplier ties a marker to its group file. */
  private MarkerFile getGapMarker(long endPosition) {
    return new MarkerFile(
        directory.resolve(endPosition + ".gap"),
        new FileLabel(Long.toHexString(Long.hashCode(keyMultiplier))));
  }

  /** An unreadable marker is invalid, like any damaged part of the index. */
  private long readGapEndOffset(long endPosition) {
    try {
      return getGapMarker(endPosition).readValue();
    } catch (IOException e) {
      return MarkerFile.INVALID;
    }
  }

  /** Empties {@code gapEnds}. A crash can leave the marker of a filled gap, which this deletes. */
  private void restoreGaps(Map<Long, ArchivePrefix> gapEnds, long maxEndOffset) throws IOException {
    for (ArchivePrefix end : gapEnds.values()) {
      if (end.groupCount() > getPrefix().groupCount() && end.endOffset() <= maxEndOffset) {
        addGap(end);
      } else {
        Files.delete(getGapMarker(end.groupCount()).path());
      }
    }
    gapEnds.clear();
  }

  /** Also adds the valid gap markers to {@code gapEnds}. */
  private List<IndexRun> openValidRuns(Map<Long, ArchivePrefix> gapEnds) throws IOException {
    List<IndexRun> validRuns = new ArrayList<>();
    for (Path file : DurableFiles.listEntries(directory)) {
      Matcher gapName = GAP_MARKER_NAME.matcher(String.valueOf(file.getFileName()));
      if (gapName.matches()) {
        long endPosition = Long.parseLong(gapName.group(1));
        long endOffset = readGapEndOffset(endPosition);
        if (endOffset != MarkerFile.INVALID) {
          gapEnds.put(endPosition, new ArchivePrefix(endPosition, endOffset));
          continue;
        }
      }
      try {
        if (file.toString().endsWith(FILE_SUFFIX)) {
          IndexRun run = IndexRun.open(file, cache);
          if (run.getBucketCount() <= MAX_OPENING_LOAD_BUCKET_COUNT) {
            run.tryLoadStep();
          }
          if (!run.isDamaged()) {
            validRuns.add(run);
            continue;
          }
          run.close();
          LOGGER.warn("Rebuilding the index from the group file, because {} is damaged", file);
        }
      } catch (CorruptLogException e) {
        LOGGER.warn("Rebuilding the index from the group file, because {}", e.getMessage());
      }
      Files.delete(file);
    }
    return validRuns;
  }
}
