package io.leglock.storage.memory;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;

/**
 * A deterministic file system in memory, on which the production storage code runs unchanged. It
 * tracks what is synced, so it can tell what a power loss leaves. One thread uses it.
 */
public final class MemoryDisk extends FileSystemProvider {
  private final MemoryFileSystem fileSystem = new MemoryFileSystem(this);
  private final DirectoryInode root;
  private long remainingOperationCount = Long.MAX_VALUE;
  private long remainingReadCount = Long.MAX_VALUE;

  public MemoryDisk() {
    this(new DirectoryInode());
  }

  private MemoryDisk(DirectoryInode root) {
    this.root = root;
  }

  public Path getRoot() {
    return fileSystem.getPath("/");
  }

  /** Lets {@code operationCount} more changes and syncs complete. All later ones throw. */
  public void failAfter(int operationCount) {
    remainingOperationCount = operationCount;
  }

  /** Lets {@code readCount} more reads and existence checks complete. Only the next one throws. */
  public void failOneReadAfter(int readCount) {
    remainingReadCount = readCount;
  }

  /** Makes the page at {@code offset} in {@code file} unreadable, as a bad sector does. */
  public void markUnreadable(Path file, int offset) throws IOException {
    ((FileInode) getInode(file)).unreadablePages.set(offset / MemoryChannel.PAGE_BYTES);
  }

  /** Returns whether an injected failure has occurred. */
  public boolean hasFailed() {
    return remainingOperationCount < 0 || remainingReadCount < 0;
  }

  /** Returns this disk as the successor of a killed process finds it: unsynced changes stay so. */
  public MemoryDisk reopenAfterKill() {
    return new MemoryDisk(root);
  }

  /** Returns an independent disk with all that is synced, and a random part of the rest. */
  public MemoryDisk copyAfterPowerLoss(Random random) {
    double persistProbability = random.nextInt(4) == 0 ? 0 : random.nextDouble();
    return new MemoryDisk(root.copyPersisted(() -> random.nextDouble() < persistProbability));
  }

  /** Returns an independent disk with only what is synced. */
  public MemoryDisk copySynced() {
    return new MemoryDisk(root.copyPersisted(() -> false));
  }

  @Override
  public FileChannel newFileChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    if (options.contains(StandardOpenOption.CREATE_NEW)
        || (options.contains(StandardOpenOption.CREATE) && !hasEntry(path))) {
      addEntry(path, new FileInode());
    }
    FileChannel channel = new MemoryChannel(this, getInode(path), options);
    return options.contains(StandardOpenOption.TRUNCATE_EXISTING) ? channel.truncate(0) : channel;
  }

  @Override
  public SeekableByteChannel newByteChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    return newFileChannel(path, options, attributes);
  }

  @Override
  public DirectoryStream<Path> newDirectoryStream(
      Path directory, DirectoryStream.Filter<? super Path> filter) throws IOException {
    List<Path> paths = new ArrayList<>();
    for (String name : getDirectory(directory).listNames()) {
      Path path = directory.resolve(name);
      if (filter.accept(path)) {
        paths.add(path);
      }
    }
    return new DirectoryStream<>() {
      @Override
      public Iterator<Path> iterator() {
        return paths.iterator();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void createDirectory(Path path, FileAttribute<?>... attributes) throws IOException {
    addEntry(path, new DirectoryInode());
  }

  /** A power loss turns the two names into separate files. */
  @Override
  public void createLink(Path link, Path existing) throws IOException {
    addEntry(link, getInode(existing));
  }

  @Override
  public void delete(Path path) throws IOException {
    requireRemovable(path);
    countOperation();
    getParent(path).changeAtomically(entries -> entries.remove(getName(path)));
  }

  /** Replaces {@code target} if there is any option. It is atomic only within one directory. */
  @Override
  public void move(Path source, Path target, CopyOption... options) throws IOException {
    Inode inode = getInode(source);
    if (hasEntry(target)) {
      if (options.length == 0) {
        throw new FileAlreadyExistsException(target.toString());
      }
      requireRemovable(target);
    }
    countOperation();
    DirectoryInode sourceDirectory = getParent(source);
    DirectoryInode targetDirectory = getParent(target);
    if (sourceDirectory == targetDirectory) {
      sourceDirectory.changeAtomically(
          entries -> {
            entries.remove(getName(source));
            entries.put(getName(target), inode);
          });
    } else {
      sourceDirectory.changeAtomically(entries -> entries.remove(getName(source)));
      targetDirectory.changeAtomically(entries -> entries.put(getName(target), inode));
    }
  }

  @Override
  public void checkAccess(Path path, AccessMode... modes) throws IOException {
    countRead();
    getInode(path);
  }

  @Override
  public <A extends BasicFileAttributes> A readAttributes(
      Path path, Class<A> type, LinkOption... options) throws IOException {
    return type.cast(getInode(path));
  }

  @Override
  public Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options)
      throws IOException {
    return Map.of("size", getInode(path).size(), "nlink", 1);
  }

  @Override
  public FileStore getFileStore(Path path) {
    return new MemoryFileStore();
  }

  @Override
  public boolean isSameFile(Path first, Path second) throws IOException {
    return getInode(first) == getInode(second);
  }

  @Override
  public boolean isHidden(Path path) {
    return false;
  }

  @Override
  public String getScheme() {
    return "memory";
  }

  @Override
  public void copy(Path source, Path target, CopyOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <V extends FileAttributeView> V getFileAttributeView(
      Path path, Class<V> type, LinkOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setAttribute(Path path, String attribute, Object value, LinkOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileSystem getFileSystem(URI uri) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Path getPath(URI uri) {
    throw new UnsupportedOperationException();
  }

  void countOperation() throws IOException {
    if (remainingOperationCount-- <= 0) {
      throw new IOException("simulated crash");
    }
  }

  void countRead() throws IOException {
    if (remainingReadCount-- == 0) {
      throw new IOException("simulated read error");
    }
  }

  private void addEntry(Path path, Inode inode) throws IOException {
    if (hasEntry(path)) {
      throw new FileAlreadyExistsException(path.toString());
    }
    countOperation();
    getParent(path).changeAtomically(entries -> entries.put(getName(path), inode));
  }

  private void requireRemovable(Path path) throws IOException {
    if (getInode(path) instanceof DirectoryInode directory && directory.size() > 0) {
      throw new DirectoryNotEmptyException(path.toString());
    }
  }

  private boolean hasEntry(Path path) throws IOException {
    return path.getNameCount() == 0 || getParent(path).findEntry(getName(path)) != null;
  }

  private Inode getInode(Path path) throws NoSuchFileException {
    Inode inode = root;
    for (Path name : path) {
      inode =
          inode instanceof DirectoryInode directory ? directory.findEntry(name.toString()) : null;
      if (inode == null) {
        throw new NoSuchFileException(path.toString());
      }
    }
    return inode;
  }

  private DirectoryInode getDirectory(Path path) throws IOException {
    if (getInode(path) instanceof DirectoryInode directory) {
      return directory;
    }
    throw new NotDirectoryException(path.toString());
  }

  private DirectoryInode getParent(Path path) throws IOException {
    return getDirectory(Objects.requireNonNull(path.toAbsolutePath().getParent()));
  }

  private static String getName(Path path) {
    return String.valueOf(path.getFileName());
  }
}
