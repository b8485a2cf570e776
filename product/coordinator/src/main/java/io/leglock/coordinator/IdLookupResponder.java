package io.leglock.coordinator;

import io.leglock.consensus.Replica;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.IdLookup;
import io.leglock.protocol.message.client.IdLookupReply;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.storage.archive.ShardArchive;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells a gateway which of the IDs that it is about to refuse have begun (rule G5). */
final class IdLookupResponder {
  /** The set of IDs is rebuilt after this many sequence numbers, which bounds its size. */
  private static final int MAX_INDEXED_SEQUENCES = 16_384;

  private final ReplicaLifecycle lifecycle;
  private final ShardState state;
  private final ShardArchive archive;

  /** Covers each open group below {@link #endSequence}. A follower has no other such index. */
  private final Set<GroupId> begunIds = new HashSet<>();

  private long rebuildSequence;
  private long endSequence;

  IdLookupResponder(ReplicaLifecycle lifecycle, ShardArchive archive) {
    this.lifecycle = lifecycle;
    this.state = lifecycle.state;
    this.archive = archive;
  }

  void onLookup(Requester requester, IdLookup lookup) {
    if (!isCurrent(lookup)) {
      requester.sendReply(
          new Redirect(requester.requestId(), lookup.shard(), lifecycle.getRemoteLeaderNode()));
      return;
    }
    indexOpenGroups();
    List<Integer> knownIndexes = new ArrayList<>();
    for (int index = 0; index < lookup.ids().size(); index++) {
      if (mayHaveBegun(lookup.ids().get(index))) {
        knownIndexes.add(index);
      }
    }
    requester.sendReply(new IdLookupReply(requester.requestId(), knownIndexes));
  }

  private boolean isCurrent(IdLookup lookup) {
    Replica replica = lifecycle.getReplica();
    if (replica == null || !lifecycle.isCaughtUp() || !archive.isIntact()) {
      return false;
    }
    ShardStatus status = replica.getStatus();
    return status.waitReason() == null
        && status.term() == lookup.term()
        && status.appliedIndex() >= lookup.appliedIndex();
  }

  private void indexOpenGroups() {
    long nextSequence = state.getNextSequence();
    if (nextSequence >= rebuildSequence || nextSequence < endSequence) {
      begunIds.clear();
      state.getGroups().listOpenGroups().forEach(open -> begunIds.add(open.getId()));
      rebuildSequence = nextSequence + MAX_INDEXED_SEQUENCES;
      endSequence = nextSequence;
    }
    for (; endSequence < nextSequence; endSequence++) {
      OpenGroup open = state.getGroups().findOpenGroup(endSequence);
      if (open != null) {
        begunIds.add(open.getId());
      }
    }
  }

  /** A false positive of the archive's filters only sends the ID on to the leader. */
  private boolean mayHaveBegun(GroupId id) {
    return begunIds.contains(id) || archive.isDropped(id.epochDay()) || archive.mayContain(id);
  }
}
