import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupKey;
import io.leglock.storage.archive.ArchivedGroup;
import io.leglock.storage.archive.GroupPage;
import io.leglock.storage.archive.OutcomeArchive;
import io.leglock.storage.archive.PartitionScan;
import java.util.List;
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
  public List<Encoded<FinalGroup>> readRecords(long offset, int maxCount) {
    return List.of();
  }

  @Override
  public long getDamagedOffset() {
    return NO_DAMAGE;
  }

  @Override
  public void repairRecords(long offset, List<Encoded<FinalGroup>> groups) {}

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
