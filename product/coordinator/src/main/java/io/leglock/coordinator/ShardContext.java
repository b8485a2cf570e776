package io.leglock.coordinator;

import io.leglock.consensus.Replica;
import io.leglock.coordinator.state.ShardState;
import io.leglock.storage.archive.ShardArchive;

/** The parts of a shard's replica that outlive each leadership. */
public record ShardContext(
    int shard,
    LaneContext lane,
    Replica replica,
    ShardState state,
    ShardArchive archive,
    OutcomeOutbox outcomeOutbox) {}
