package io.leglock.client;

import io.leglock.protocol.group.FinalGroup;
import java.util.List;

/**
 * Outcomes from the feed. Those of one shard are in the order that they were logged.
 *
 * @param cursor continues the feed after {@code groups}, from any client of the cluster
 * @param atEnd whether every shard had no more outcomes
 */
public record FeedBatch(List<FinalGroup> groups, String cursor, boolean atEnd) {}
