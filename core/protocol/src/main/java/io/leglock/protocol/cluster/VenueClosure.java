package io.leglock.protocol.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A closed or retired venue, as one replica of a shard sees it.
 *
 * @param isFinished whether the shard no longer needs the venue, so that it may be switched off
 * @param opensAt an ISO 8601 time, or null if only an operator opens the venue
 */
public record VenueClosure(int venue, boolean isFinished, @Nullable String opensAt) {}
