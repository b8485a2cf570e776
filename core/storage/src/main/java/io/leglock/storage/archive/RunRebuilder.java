package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.group.FinalGroup;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a shard's damaged index runs by indexing their groups again, on the merge thread. A
 * damaged run stays in its set until all replacements exist, so a lookup fails and never misses.
 */
final class RunRebuilder implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunRebuilder.class);

  private final ArchiveStore store;
  private final GroupFile file;
  private final RunSet runs;
  private final ShardIndex index;
  private final List<IndexRun> replacements = new ArrayList<>();
  private @Nullable IndexRun damagedRun;
  private ArchivePrefix rebuilt = ArchivePrefix.EMPTY;

  RunRebuilder(ArchiveStore store, GroupFile file, RunSet runs, ShardIndex index) {
    this.store = store;
    this.file = file;
    this.runs = runs;
    this.index = index;
  }

  /** Writes one replacement. Returns false if none is due, or a record must be repaired first. */
  boolean tryAdvance() throws IOException {
    IndexRun run = damagedRun == null ? runs.findDamagedRun() : damagedRun;
    if (run == null || file.getDamagedOffset() != OutcomeArchive.NO_DAMAGE) {
      return false;
    }
    if (damagedRun == null) {
      LOGGER.warn("{} is damaged; rebuilding it from the group file", run.getPath());
      // A replacement may get the same name, and a restart must not open this run again.
      Files.deleteIfExists(run.getPath());
      damagedRun = run;
      rebuilt = runs.getPrefixBefore(run);
    }
    long endPosition = run.getFooter().prefix().groupCount();
    writeReplacement(
        (int)
            Math.min(
                store.getBatchKeyLimit(/* isBusy= */ true), endPosition - rebuilt.groupCount()));
    if (rebuilt.groupCount() == endPosition) {
      runs.replaceRuns(List.of(run), replacements);
      replacements.clear();
      damagedRun = null;
      run.close();
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    while (!replacements.isEmpty()) {
      replacements.remove(0).close();
    }
  }

  /** Writes nothing if one of the next {@code groupCount} records is damaged. */
  private void writeReplacement(int groupCount) throws IOException {
    IndexBatch batch = new IndexBatch(groupCount);
    RecordCursor cursor = file.openCursor(rebuilt.endOffset());
    long endPosition = rebuilt.groupCount() + groupCount;
    for (long position = rebuilt.groupCount(); position < endPosition; position++) {
      long offset = cursor.getOffset();
      Decoder payload = file.readExpectedPayload(cursor);
      if (payload == null) {
        return;
      }
      index.addGroup(
          batch, store.computeHash(FinalGroup.decodeId(payload), file), position, offset);
    }
    ArchivePrefix prefix = new ArchivePrefix(endPosition, cursor.getOffset());
    replacements.add(runs.writeRun(batch, rebuilt.groupCount(), prefix));
    rebuilt = prefix;
  }
}
