package io.leglock.simulation.runtime;

import io.leglock.protocol.metrics.Metrics;

/** What all parts of one run share. Every actor counts its rare branches in {@code metrics}. */
public record RunContext(Scheduler scheduler, SeededRandom random, Trace trace, Metrics metrics) {}
