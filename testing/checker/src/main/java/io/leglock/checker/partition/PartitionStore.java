package io.leglock.checker.partition;

import io.leglock.checker.format.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds partitioned records in memory up to a limit, and then in temporary files up to a limit.
 *
 * <p>Consecutive partitions form a slice, which has one file. At the disk limit the store discards
 * its last slice and stops collecting it, which leaves that slice to a later pass over the inputs.
 */
public final class PartitionStore implements BlockSink, Closeable {
  public static final int PARTITION_COUNT = 512;
  private static final int PARTITIONS_PER_SLICE = 16;

  private final Resources resources;
  private final int firstSlice;
  private final List<Slice> slices = new ArrayList<>();
  private final AtomicLong memoryBytes = new AtomicLong();
  private final AtomicLong diskBytes = new AtomicLong();
  private volatile int endSlice = PARTITION_COUNT / PARTITIONS_PER_SLICE;

  /** Collects the partitions from {@code firstPartition}: 0, or the end of the previous pass. */
  public PartitionStore(Resources resources, int firstPartition) {
    this.resources = resources;
    this.firstSlice = firstPartition / PARTITIONS_PER_SLICE;
    while (slices.size() < endSlice) {
      slices.add(new Slice(resources.temporaryDirectory()));
    }
  }

  public int getFirstPartition() {
    return firstSlice * PARTITIONS_PER_SLICE;
  }

  /** Returns the exclusive end of the partitions that are complete. */
  public int getEndPartition() {
    return endSlice * PARTITIONS_PER_SLICE;
  }

  @Override
  public void addBlock(int partition, ByteWriter block) throws IOException {
    if (partition < getFirstPartition() || partition >= getEndPartition()) {
      return;
    }
    boolean spill = memoryBytes.addAndGet(block.getLength()) > resources.maxMemoryBytes();
    if (diskBytes.addAndGet(getSlice(partition).addBlock(partition, block, spill))
        > resources.maxDiskBytes()) {
      discardSlices();
    }
  }

  public int getPartitionBytes(int partition) {
    return getSlice(partition).getPartitionBytes(partition);
  }

  public byte[] readPartition(int partition) throws IOException {
    return getSlice(partition).readPartition(partition);
  }

  @Override
  public void close() throws IOException {
    for (Slice slice : slices) {
      slice.discard();
    }
  }

  private Slice getSlice(int partition) {
    return slices.get(partition / PARTITIONS_PER_SLICE);
  }

  private synchronized void discardSlices() throws IOException {
    while (diskBytes.get() > resources.maxDiskBytes()) {
      int lastSlice = endSlice - 1;
      if (lastSlice == firstSlice) {
        throw new IOException(
            "the input needs more than %d passes with a temporary disk limit of %d bytes"
                .formatted(slices.size(), resources.maxDiskBytes()));
      }
      endSlice = lastSlice;
      diskBytes.addAndGet(-slices.get(lastSlice).discard());
    }
  }
}
