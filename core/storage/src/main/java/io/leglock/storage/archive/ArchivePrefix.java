package io.leglock.storage.archive;

/**
 * The first {@code groupCount} groups of an archive, which end at {@code endOffset} in its file.
 */
public record ArchivePrefix(long groupCount, long endOffset) {
  static final ArchivePrefix EMPTY = new ArchivePrefix(0, GroupFile.DATA_OFFSET);
}
