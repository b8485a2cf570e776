package io.leglock.gateway.stream;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.feed.FeedEntry;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.message.client.FeedPage;
import java.util.Set;

/** Collects the outcomes that one reader's filter selects, up to the size of a page. */
final class EntryCopier {
  private static final int MAX_IDLE_BUFFER_BYTES = 2 << 10;

  private final FeedFilter filter;
  private final Decoder decoder = new Decoder(new byte[0]);
  private final FeedEntry entry = new FeedEntry();
  private Encoder entries = new Encoder();

  EntryCopier(FeedFilter filter) {
    this.filter = filter;
  }

  boolean isEmpty() {
    return entries.getLength() == 0;
  }

  boolean isFull() {
    return entries.getLength() >= FeedPage.TARGET_BYTES;
  }

  /** Copies from the buffer until it is full. See {@link TailBuffer#readRange} for the result. */
  long copyRange(TailBuffer buffer, long generation, long position, long endPosition) {
    Set<Integer> droppedEpochDays = buffer.getState().droppedEpochDays();
    return buffer.readRange(
        generation,
        position,
        endPosition,
        (chunk, startIndex, endIndex) -> {
          for (int index = startIndex; index < endIndex; index++) {
            if (filter.accounts().contains(chunk.getAccount(index))) {
              if (isFull()) {
                return index;
              }
              copyEntry(chunk, index, droppedEpochDays);
            }
          }
          return endIndex;
        });
  }

  /** Copies the rest of a page of the archive, which has no dropped date. */
  void copyPage(OutcomeChunk page, long position) {
    for (int index = page.findIndex(position); index < page.getEntryCount(); index++) {
      if (filter.accounts().contains(page.getAccount(index))) {
        copyEntry(page, index, Set.of());
      }
    }
  }

  /** Copies an entry of one of the filter's accounts, if it passes the other tests. */
  void copyEntry(OutcomeChunk chunk, int index, Set<Integer> droppedEpochDays) {
    chunk.wrapEntry(index, decoder, entry);
    if (filter.acceptsTimeAndDate(entry)
        && (droppedEpochDays.isEmpty() || !droppedEpochDays.contains(entry.decodeEpochDay()))) {
      entry.copyTo(entries);
    }
  }

  FeedEntries takeEntries() {
    FeedEntries result = FeedEntries.copyOf(entries);
    if (entries.clear().getBuffer().length > MAX_IDLE_BUFFER_BYTES) {
      entries = new Encoder();
    }
    return result;
  }
}
