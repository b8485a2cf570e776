package io.leglock.gateway.fix;

import io.leglock.gateway.LocalOutcomes;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.cluster.Endpoint;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a process serves FIX.
 *
 * @param listen port 0 selects a free port
 * @param serverTls null for plain TCP
 * @param maxListAge an older NewOrderList is looked up, but never started
 */
public record FixSettings(
    Endpoint listen,
    @Nullable Supplier<SslContext> serverTls,
    PolicySource accessPolicy,
    LocalOutcomes localOutcomes,
    Duration maxListAge) {
  public static final Duration DEFAULT_MAX_LIST_AGE = Duration.ofSeconds(5);
}
