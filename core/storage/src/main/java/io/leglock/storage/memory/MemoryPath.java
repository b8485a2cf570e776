package io.leglock.storage.memory;

import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import org.jspecify.annotations.Nullable;

/** A path of {@code fileSystem}. The default file system's {@code syntax} supplies its names. */
record MemoryPath(MemoryFileSystem fileSystem, Path syntax) implements Path {
  @Override
  public FileSystem getFileSystem() {
    return fileSystem;
  }

  @Override
  public boolean isAbsolute() {
    return syntax.isAbsolute();
  }

  @Override
  public @Nullable Path getRoot() {
    return isAbsolute() ? wrapPath(syntax.getRoot()) : null;
  }

  @Override
  public @Nullable Path getFileName() {
    return syntax.getFileName() == null ? null : wrapPath(syntax.getFileName());
  }

  @Override
  public @Nullable Path getParent() {
    return syntax.getParent() == null ? null : wrapPath(syntax.getParent());
  }

  @Override
  public int getNameCount() {
    return syntax.getNameCount();
  }

  @Override
  public Path getName(int index) {
    return wrapPath(syntax.getName(index));
  }

  @Override
  public Path subpath(int beginIndex, int endIndex) {
    return wrapPath(syntax.subpath(beginIndex, endIndex));
  }

  @Override
  public boolean startsWith(Path other) {
    return syntax.startsWith(unwrapPath(other));
  }

  @Override
  public boolean endsWith(Path other) {
    return syntax.endsWith(unwrapPath(other));
  }

  @Override
  public Path normalize() {
    return wrapPath(syntax.normalize());
  }

  @Override
  public Path resolve(Path other) {
    return wrapPath(syntax.resolve(unwrapPath(other)));
  }

  @Override
  public Path relativize(Path other) {
    return wrapPath(syntax.relativize(unwrapPath(other)));
  }

  @Override
  public Path toAbsolutePath() {
    return fileSystem.getPath("/").resolve(this);
  }

  @Override
  public Path toRealPath(LinkOption... options) {
    return toAbsolutePath().normalize();
  }

  @Override
  public int compareTo(Path other) {
    return syntax.compareTo(unwrapPath(other));
  }

  @Override
  public String toString() {
    return syntax.toString();
  }

  @Override
  public URI toUri() {
    throw new UnsupportedOperationException();
  }

  @Override
  public WatchKey register(
      WatchService watcher, WatchEvent.Kind<?>[] events, WatchEvent.Modifier... modifiers) {
    throw new UnsupportedOperationException();
  }

  private Path wrapPath(Path other) {
    return new MemoryPath(fileSystem, other);
  }

  private static Path unwrapPath(Path path) {
    return ((MemoryPath) path).syntax;
  }
}
