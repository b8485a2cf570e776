package io.leglock.runtime;

import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.fault.FaultRequest;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.transport.LinkFaults;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a {@link FaultRequest} to a process whose config has {@code faultControl}. */
record FaultInjector(Server server, LinkFaults links, DiskFaults diskFaults) {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
  private static final long MAX_FSYNC_DELAY_MS = 60_000;

  void injectFault(byte[] body) {
    FaultRequest request = YamlFiles.parseBytes("the fault request", body, FaultRequest.class);
    if (request.blockOutbound() != null || request.blockInbound() != null) {
      links.setBlockedPeers(
          Objects.requireNonNullElse(request.blockOutbound(), List.of()),
          Objects.requireNonNullElse(request.blockInbound(), List.of()));
    }
    if (request.delayedPeers() != null || request.networkDelayMs() != null) {
      long delayMs = Objects.requireNonNullElse(request.networkDelayMs(), 0L);
      FieldChecks.requireRange("networkDelayMs", delayMs, 0, FaultRequest.MAX_NETWORK_DELAY_MS);
      links.setDelayedPeers(
          Objects.requireNonNullElse(request.delayedPeers(), List.of()),
          Duration.ofMillis(delayMs).toNanos());
    }
    if (request.fsyncDelayMs() != null) {
      FieldChecks.requireRange("fsyncDelayMs", request.fsyncDelayMs(), 0, MAX_FSYNC_DELAY_MS);
      diskFaults.setSyncDelay(Duration.ofMillis(request.fsyncDelayMs()));
    }
    if (request.diskFull() != null) {
      diskFaults.setDiskFull(request.diskFull());
    }
    if (request.clockStepMs() != null || request.venueSettings() != null) {
      server.injectVenueFault(request);
    }
    LOG.info("injected {}", request);
  }
}
