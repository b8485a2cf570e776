package io.leglock.storage.memory;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.OpenOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** An open file or directory of a {@link MemoryDisk}. */
final class MemoryChannel extends FileChannel {
  static final int PAGE_BYTES = 4096;

  /** A larger read, or a larger write without O_SYNC, is short. */
  private static final int MAX_TRANSFER_BYTES = 4096;

  private final MemoryDisk disk;
  private final Inode inode;
  private final boolean isWritable;
  private final boolean isDirect;
  private final boolean syncsEachWrite;
  private final List<Runnable> mappingUpdaters = new ArrayList<>();
  private long position;

  MemoryChannel(MemoryDisk disk, Inode inode, Set<? extends OpenOption> options) {
    this.disk = disk;
    this.inode = inode;
    isWritable = options.contains(StandardOpenOption.WRITE);
    isDirect = options.contains(ExtendedOpenOption.DIRECT);
    syncsEachWrite =
        options.contains(StandardOpenOption.SYNC) || options.contains(StandardOpenOption.DSYNC);
    position = options.contains(StandardOpenOption.APPEND) ? inode.size() : 0;
  }

  @Override
  public int read(ByteBuffer destination, long offset) throws IOException {
    disk.countRead();
    requireReadable(offset, Math.min(destination.remaining(), MAX_TRANSFER_BYTES));
    return getFile().readBytes(destination, offset, MAX_TRANSFER_BYTES);
  }

  @Override
  public int read(ByteBuffer destination) throws IOException {
    int byteCount = read(destination, position);
    position += Math.max(byteCount, 0);
    return byteCount;
  }

  @Override
  public long read(ByteBuffer[] destinations, int offset, int length) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int write(ByteBuffer source, long offset) throws IOException {
    int byteCount =
        syncsEachWrite ? source.remaining() : Math.min(source.remaining(), MAX_TRANSFER_BYTES);
    FileInode file = beginChange();
    int firstWholePage = (int) ((offset + PAGE_BYTES - 1) / PAGE_BYTES);
    file.unreadablePages.clear(
        firstWholePage, Math.max(firstWholePage, (int) ((offset + byteCount) / PAGE_BYTES)));
    requireReadable(offset, byteCount);
    file.writeBytes(source, Math.toIntExact(offset), byteCount);
    if (syncsEachWrite) {
      force(false);
    }
    return byteCount;
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    int byteCount = write(source, position);
    position += byteCount;
    return byteCount;
  }

  @Override
  public long write(ByteBuffer[] sources, int offset, int length) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public FileChannel position(long newPosition) {
    position = newPosition;
    return this;
  }

  @Override
  public long size() throws IOException {
    return getFile().size();
  }

  @Override
  public FileChannel truncate(long size) throws IOException {
    beginChange().truncateTo(size);
    return this;
  }

  @Override
  public void force(boolean includesMetadata) throws IOException {
    try {
      disk.countOperation();
    } catch (IOException e) {
      if (!isDirect && inode instanceof FileInode file) {
        file.failSync();
      }
      throw e;
    }
    inode.syncChanges();
  }

  /** Returns a copy that follows the file. Only {@link #close} may follow its unmapping. */
  @Override
  public MappedByteBuffer map(MapMode mode, long offset, long size) throws IOException {
    FileInode file = getFile();
    // MappedByteBuffer has no public constructor, and every direct buffer is an instance.
    MappedByteBuffer mapping = (MappedByteBuffer) ByteBuffer.allocateDirect(Math.toIntExact(size));
    Runnable updater =
        () -> file.readBytes(mapping.duplicate().clear(), offset, mapping.capacity());
    updater.run();
    mappingUpdaters.add(updater);
    file.writeListeners.add(updater);
    return mapping;
  }

  /** Always succeeds, because one process uses a disk. */
  @Override
  public FileLock lock(long offset, long size, boolean isShared) {
    return new FileLock(this, offset, size, isShared) {
      @Override
      public boolean isValid() {
        return isOpen();
      }

      @Override
      public void release() {}
    };
  }

  @Override
  public FileLock tryLock(long offset, long size, boolean isShared) {
    return lock(offset, size, isShared);
  }

  @Override
  public long transferTo(long offset, long count, WritableByteChannel target) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long transferFrom(ReadableByteChannel source, long offset, long count) {
    throw new UnsupportedOperationException();
  }

  @Override
  protected void implCloseChannel() {
    if (inode instanceof FileInode file) {
      file.writeListeners.removeAll(mappingUpdaters);
    }
  }

  private void requireReadable(long offset, int byteCount) throws IOException {
    long page =
        getFile()
            .unreadablePages
            .nextSetBit((int) Math.min(Integer.MAX_VALUE, offset / PAGE_BYTES));
    if (page >= 0 && page * PAGE_BYTES < offset + byteCount) {
      throw new IOException("simulated unreadable sector");
    }
  }

  private FileInode beginChange() throws IOException {
    if (!isWritable) {
      throw new NonWritableChannelException();
    }
    disk.countOperation();
    return getFile();
  }

  private FileInode getFile() throws ClosedChannelException {
    if (!isOpen()) {
      throw new ClosedChannelException();
    }
    return (FileInode) inode;
  }
}
