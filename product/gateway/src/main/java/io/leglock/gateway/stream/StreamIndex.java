package io.leglock.gateway.stream;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** Finds the streams that follow an account. */
final class StreamIndex {
  /** A stream with more accounts is tested for each outcome instead. */
  private static final int MAX_INDEXED_ACCOUNT_COUNT = 64;

  private final Int2ObjectHashMap<List<FeedStream>> streamsByAccount = new Int2ObjectHashMap<>();
  private final List<FeedStream> wideStreams = new ArrayList<>();
  private final List<FeedStream> foundStreams = new ArrayList<>();

  void addStream(FeedStream stream) {
    if (isWide(stream)) {
      wideStreams.add(stream);
      return;
    }
    for (int account : stream.filter.accounts().listAccounts()) {
      streamsByAccount.computeIfAbsent(account, (int unused) -> new ArrayList<>(1)).add(stream);
    }
  }

  void removeStream(FeedStream stream) {
    if (isWide(stream)) {
      wideStreams.remove(stream);
      return;
    }
    for (int account : stream.filter.accounts().listAccounts()) {
      List<FeedStream> streams = streamsByAccount.get(account);
      if (streams != null && streams.remove(stream) && streams.isEmpty()) {
        streamsByAccount.remove(account);
      }
    }
  }

  /** Returns a list that the next call may reuse. */
  List<FeedStream> findStreams(int account) {
    foundStreams.clear();
    List<FeedStream> indexedStreams = streamsByAccount.get(account);
    if (wideStreams.isEmpty()) {
      return indexedStreams == null ? foundStreams : indexedStreams;
    } else if (indexedStreams != null) {
      foundStreams.addAll(indexedStreams);
    }
    for (FeedStream stream : wideStreams) {
      if (stream.filter.accounts().contains(account)) {
        foundStreams.add(stream);
      }
    }
    return foundStreams;
  }

  private static boolean isWide(FeedStream stream) {
    return stream.filter.accounts().countAccounts() > MAX_INDEXED_ACCOUNT_COUNT;
  }
}
