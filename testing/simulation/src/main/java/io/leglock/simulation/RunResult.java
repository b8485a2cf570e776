package io.leglock.simulation;

import io.leglock.simulation.runtime.Violation;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of one seed.
 *
 * @param traceHash covers the time and bytes of every message, and every fault
 * @param counts how often each fault, client result and rare branch occurred
 */
public record RunResult(
    long seed, long traceHash, Map<String, Long> counts, @Nullable Violation violation) {}
