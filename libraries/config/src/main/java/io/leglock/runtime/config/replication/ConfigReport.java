package io.leglock.runtime.config.replication;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;

/**
 * What a node knows of the config, for a recovery.
 *
 * @param text the {@link ConfigRecord} that the node uses
 * @param otherTextsBySource the records of its files and its log that {@code text} lacks
 * @param reportedVersions every version that it knows of and that {@code text} lacks
 */
public record ConfigReport(
    String text,
    Map<String, String> otherTextsBySource,
    @JsonProperty("evidence") List<ReportedConfigVersion> reportedVersions) {}
