package io.leglock.gateway.fix;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.market.Markets;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The latest lists of a token, with the ClOrdIDs of copies that the cluster may not store. */
final class RecentLists {
  private static final int CAPACITY = 8_192;

  private final Long2ObjectHashMap<RecentList> listsByIdHash = new Long2ObjectHashMap<>();
  private final long[] hashRing = new long[CAPACITY];
  private int oldestIndex;

  private record Copy(Group group, List<String> clientOrderIds) {}

  private static final class RecentList {
    /** The number of copies that may have started the group. */
    int copyCount;

    /** One of those copies, whose ClOrdIDs the reports show, and how many of them equal it. */
    @Nullable Copy shownCopy;

    int shownCopyCount;

    /** Whether the outcome was reported for {@code shownCopy}. */
    boolean isFinal;

    /** Whether {@code shownCopy} started the group. Otherwise that may have had other ClOrdIDs. */
    boolean isOriginal;

    /** Whether any reply has shown the outcome. */
    boolean isReported;
  }

  /** Returns whether this is the only copy that may start the group. */
  synchronized boolean addCopy(Group group, List<String> clientOrderIds) {
    RecentList list = findOrAddList(group.id());
    Copy copy = new Copy(group, clientOrderIds);
    if (list.shownCopy == null) {
      list.shownCopy = copy;
    }
    list.shownCopyCount += copy.equals(list.shownCopy) ? 1 : 0;
    return ++list.copyCount == 1;
  }

  /** Records that a copy started nothing. */
  synchronized void removeCopy(Group group, List<String> clientOrderIds) {
    RecentList list = listsByIdHash.get(group.id().computeSeededHash());
    if (list == null || list.isFinal || list.copyCount == 0) {
      return;
    }
    list.copyCount--;
    if (new Copy(group, clientOrderIds).equals(list.shownCopy) && --list.shownCopyCount == 0) {
      list.shownCopy = null;
    }
  }

  /** Records that a copy with the stored terms got the outcome. */
  synchronized void confirmCopy(Group group, List<String> clientOrderIds, boolean isOriginal) {
    RecentList list = findOrAddList(group.id());
    if (isOriginal || !list.isFinal) {
      list.copyCount = Math.max(1, list.copyCount);
      list.shownCopy = new Copy(group, clientOrderIds);
      list.isFinal = true;
      list.isOriginal = isOriginal;
    }
  }

  /** Records that a reply has shown the outcome of {@code id}. */
  synchronized void markReported(GroupId id) {
    findOrAddList(id).isReported = true;
  }

  synchronized boolean isReported(GroupId id) {
    RecentList list = listsByIdHash.get(id.computeSeededHash());
    return list != null && list.isReported;
  }

  /** Returns whether {@link #findClientOrderIds} has those of the copy that started the group. */
  synchronized boolean hasOriginal(GroupId id) {
    RecentList list = listsByIdHash.get(id.computeSeededHash());
    return list != null && list.isOriginal;
  }

  synchronized boolean hasCopy(GroupId id) {
    RecentList list = listsByIdHash.get(id.computeSeededHash());
    return list != null && (list.copyCount > 0 || list.isReported);
  }

  /** Returns whether a list with {@code clientOrderIds} may have started, under any account. */
  synchronized boolean hasOrders(List<String> clientOrderIds) {
    return listsByIdHash.values().stream()
        .anyMatch(
            list ->
                list.shownCopy != null && list.shownCopy.clientOrderIds().equals(clientOrderIds));
  }

  /** Returns an empty list if they are unknown. */
  synchronized List<String> findClientOrderIds(Group stored, Markets markets) {
    RecentList list = listsByIdHash.get(stored.id().computeSeededHash());
    if (list == null || list.shownCopy == null) {
      return List.of();
    }
    Copy copy = list.shownCopy;
    // A recovery can lose the net limit or some legs of a final group.
    boolean matches =
        list.isFinal
            ? copy.clientOrderIds().size() == stored.legs().size()
            : markets.haveSameTerms(copy.group(), stored);
    return matches ? copy.clientOrderIds() : List.of();
  }

  private RecentList findOrAddList(GroupId id) {
    long hash = id.computeSeededHash();
    RecentList list = listsByIdHash.get(hash);
    if (list == null) {
      list = new RecentList();
      listsByIdHash.remove(hashRing[oldestIndex]);
      listsByIdHash.put(hash, list);
      hashRing[oldestIndex] = hash;
      oldestIndex = (oldestIndex + 1) % CAPACITY;
    }
    return list;
  }
}
