package io.leglock.storage.memory;

import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.function.BooleanSupplier;

/** A file or directory of a {@link MemoryDisk}, with its changes since the last sync. */
abstract sealed class Inode implements BasicFileAttributes permits FileInode, DirectoryInode {
  abstract void syncChanges();

  /** Returns a synced copy. {@code isPersisted} decides the fate of each unsynced change. */
  abstract Inode copyPersisted(BooleanSupplier isPersisted);

  @Override
  public final boolean isRegularFile() {
    return this instanceof FileInode;
  }

  @Override
  public final boolean isDirectory() {
    return this instanceof DirectoryInode;
  }

  @Override
  public final boolean isSymbolicLink() {
    return false;
  }

  @Override
  public final boolean isOther() {
    return false;
  }

  @Override
  public final FileTime creationTime() {
    return FileTime.fromMillis(0);
  }

  @Override
  public final FileTime lastModifiedTime() {
    return creationTime();
  }

  @Override
  public final FileTime lastAccessTime() {
    return creationTime();
  }

  @Override
  public final Object fileKey() {
    return this;
  }
}
