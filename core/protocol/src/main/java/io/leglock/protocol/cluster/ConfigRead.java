package io.leglock.protocol.cluster;

import java.util.List;

/**
 * The result of a linearizable read at the leader of {@code shard}.
 *
 * @param startNs when the read began, on this node's clock. The shard had then committed no later
 *     config than {@code config}.
 * @param voters the committed voters
 * @param latestMembers the voters and learners of the last logged membership, committed or not
 */
public record ConfigRead(
    int shard,
    long startNs,
    LoggedConfig config,
    List<Integer> voters,
    List<Integer> latestMembers) {}
