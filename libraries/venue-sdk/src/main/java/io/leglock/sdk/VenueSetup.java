package io.leglock.sdk;

import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.VenueConfig;
import java.util.Random;
import java.util.concurrent.Executor;

/**
 * What a venue knows when it starts.
 *
 * @param venue the venue's index in the cluster
 * @param random differs at each start
 * @param metrics is served at {@code /metrics}, with the SDK's own series
 * @param executor runs a task on the engine's thread, such as another customer's order. Its queue
 *     has no bound, so the caller must limit its tasks in flight.
 */
public record VenueSetup(
    int venue,
    Topology topology,
    VenueConfig settings,
    Random random,
    Metrics metrics,
    Executor executor,
    long nowNs) {}
