import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupKey;
import io.leglock.storage.archive.ArchiveLookup;
import io.leglock.storage.archive.ArchivePrefix;
import io.leglock.storage.archive.ArchivedGroup;
import io.leglock.storage.archive.GroupPage;
import io.leglock.storage.archive.OutcomeArchive;
import io.leglock.storage.archive.PartitionScan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Stores no group, which suffices because the model repeats no ID and restarts no process. */
final class CountingArchive implements OutcomeArchive {
  private long size;

  @Override
  public void append(GroupKey id, Encodable group) {
    size++;
  }

  @Override
  public FinalGroup find(GroupKey id) {
    return null;
  }

  @Override
  public boolean mayContain(GroupKey id) {
    return false;
  }

  @Override
  public ArchiveLookup createLookup(GroupKey id) {
    throw new UnsupportedOperationException("this archive stores no record");
  }

  @Override
  public GroupPage readGroups(Predicate<ArchivedGroup> startCondition, long endPosition, int maxCount) {
    return new GroupPage(List.of(), endPosition);
  }

  @Override
  public PartitionScan openScan(PartitionScan.Bookmark start) {
    throw new UnsupportedOperationException("this archive stores no record");
  }

  @Override
  public void releaseMemory() {}

  @Override
  public long getSize() {
    return size;
  }

  @Override
  public long getEndOffset() {
    return size;
  }

  @Override
  public CompletableFuture<byte[]> readRecords(long offset, int targetBytes) {
    return CompletableFuture.completedFuture(new byte[0]);
  }

  @Override
  public long getDamagedOffset() {
    return NO_DAMAGE;
  }

  @Override
  public CompletableFuture<Void> repairRecords(long offset, byte[] records) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void skipRecords(ArchivePrefix prefix) {}

  @Override
  public boolean hasGap() {
    return false;
  }

  @Override
  public long countMissingBytes() {
    return 0;
  }

  @Override
  public boolean isIntact() {
    return true;
  }

  @Override
  public boolean tryFinishOpening() {
    return true;
  }

  @Override
  public boolean hasJoined() {
    return false;
  }

  @Override
  public void markJoined() {}

  @Override
  public void flush() {}

  @Override
  public long getDurableSize() {
    return size;
  }

  @Override
  public boolean isBacklogged() {
    return false;
  }

  @Override
  public void close() {}
}
