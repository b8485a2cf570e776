package io.leglock.runtime.fault;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/faults}. Each field that is present replaces that part of the
 * process's fault state, and a restart clears all of it.
 *
 * @param blockOutbound the processes, or {@link #CLIENTS}, to which messages are dropped
 * @param blockInbound the processes, or {@link #CLIENTS}, from which messages are dropped
 * @param clockStepMs moves a venue's clock once, forward or backward
 * @param venueSettings fields of {@code VenueConfig} that override the configured ones
 * @param delayedPeers the processes, or {@link #CLIENTS}, whose messages take {@code
 *     networkDelayMs} longer each way
 */
public record FaultRequest(
    @Nullable List<String> blockOutbound,
    @Nullable List<String> blockInbound,
    @Nullable Long fsyncDelayMs,
    @Nullable Boolean diskFull,
    @Nullable Long clockStepMs,
    @Nullable Map<String, Object> venueSettings,
    @Nullable List<String> delayedPeers,
    @Nullable Long networkDelayMs) {
  public static final String PATH = "/v1/faults";
  public static final long MAX_NETWORK_DELAY_MS = 1_000;

  /** Stands for every client of the binary protocol in a list of blocked peers. */
  public static final String CLIENTS = "clients";

  public static FaultRequest blockLinks(Collection<String> outbound, Collection<String> inbound) {
    return new FaultRequest(
        List.copyOf(outbound), List.copyOf(inbound), null, null, null, null, null, null);
  }

  public static FaultRequest delayLinks(Collection<String> peers, long delayMs) {
    return new FaultRequest(null, null, null, null, null, null, List.copyOf(peers), delayMs);
  }

  public static FaultRequest delayFsync(long delayMs) {
    return new FaultRequest(null, null, delayMs, null, null, null, null, null);
  }

  public static FaultRequest fillDisk(boolean full) {
    return new FaultRequest(null, null, null, full, null, null, null, null);
  }

  public static FaultRequest stepClock(long stepMs) {
    return new FaultRequest(null, null, null, null, stepMs, null, null, null);
  }

  /** An empty map restores the configured settings. */
  public static FaultRequest changeVenueSettings(Map<String, Object> overrides) {
    return new FaultRequest(null, null, null, null, null, overrides, null, null);
  }
}
