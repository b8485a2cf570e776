package io.leglock.harness.report;

import java.util.Map;

/**
 * The figures of a run that only its processes can report, for the measured period.
 *
 * @param coordinatorCpuMicros summed over all coordinator nodes
 * @param extraSections further top-level fields of report.json
 */
public record Measurements(
    long throttleRejects, long coordinatorCpuMicros, Map<String, Object> extraSections) {}
