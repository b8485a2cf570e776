package io.leglock.storage.memory;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A directory. A power loss keeps a prefix of its unsynced creations, renames and deletions. */
final class DirectoryInode extends Inode {
  private final NavigableMap<String, Inode> entries = new TreeMap<>();

  /** The entries before each unsynced change, newest first. */
  private final Deque<Map<String, Inode>> undoLog = new ArrayDeque<>();

  @Nullable Inode findEntry(String name) {
    return entries.get(name);
  }

  List<String> listNames() {
    return List.copyOf(entries.keySet());
  }

  void changeAtomically(Consumer<Map<String, Inode>> change) {
    undoLog.push(new TreeMap<>(entries));
    change.accept(entries);
  }

  @Override
  void syncChanges() {
    undoLog.clear();
  }

  @Override
  DirectoryInode copyPersisted(BooleanSupplier isPersisted) {
    Map<String, Inode> persistedEntries = entries;
    for (Map<String, Inode> olderEntries : undoLog) {
      if (isPersisted.getAsBoolean()) {
        break;
      }
      persistedEntries = olderEntries;
    }
    DirectoryInode copy = new DirectoryInode();
    persistedEntries.forEach(
        (name, inode) -> copy.entries.put(name, inode.copyPersisted(isPersisted)));
    return copy;
  }

  @Override
  public long size() {
    return entries.size();
  }
}
