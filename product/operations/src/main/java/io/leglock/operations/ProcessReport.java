package io.leglock.operations;

import io.leglock.protocol.cluster.ShardStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one process said about itself.
 *
 * @param waitReason why it is not ready or could not be asked, or null if it is ready
 * @param hasKillSwitch whether a kill switch is on in a shard that it leads
 */
public record ProcessReport(
    boolean reachable,
    @Nullable String waitReason,
    long configRevision,
    List<ShardStatus> shards,
    boolean hasKillSwitch) {}
