package io.leglock.runtime.http;

import io.leglock.protocol.cluster.Endpoint;
import io.leglock.transport.AuthorityFiles;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a node serves HTTP.
 *
 * @param listen port 0 selects a free port
 * @param serverTls null for plain HTTP
 * @param authorities verifies the other nodes, which the operator page reads
 * @param idleTimeout closes a connection that completes no request and reads no response for this
 *     long, unless it is waiting for the cluster
 */
public record HttpSettings(
    Endpoint listen,
    @Nullable Supplier<SslContext> serverTls,
    @Nullable AuthorityFiles authorities,
    Duration idleTimeout) {
  public HttpSettings(
      Endpoint listen,
      @Nullable Supplier<SslContext> serverTls,
      @Nullable AuthorityFiles authorities) {
    this(listen, serverTls, authorities, Duration.ofSeconds(60));
  }
}
