package io.leglock.gateway.fix;

import io.leglock.client.LeglockClient;
import io.leglock.gateway.stream.FeedHub;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.tcp.TcpServer;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * A FIX 4.4 acceptor. QuickFIX/J provides the session layer, the parser and the dictionary. Netty
 * provides the sockets, so that a connection is authenticated before it can reach a session, and
 * every buffer has a limit.
 */
public final class FixGateway implements AutoCloseable {
  /** The TargetCompID of every initiator. */
  public static final String COMP_ID = "LEGLOCK";

  private static final int MAX_CONNECTIONS = 4_096;
  private static final int MAX_WRITES_PER_FLUSH = 64;

  private final TcpServer server;

  /** Starts listening. The token of {@code client} must cover all accounts. */
  public FixGateway(FixSettings settings, LeglockClient client, FeedHub feedHub, Metrics metrics) {
    FixEngines.getDictionary(); // Otherwise the first logon would wait for it.
    SessionRegistry sessions = new SessionRegistry(settings, client, feedHub, metrics);

    server = new TcpServer("fix", TcpServer.TRADING_EVENT_LOOP_COUNT);
    server.bindPort(
        settings.listen(),
        settings.serverTls(),
        MAX_CONNECTIONS,
        metrics,
        (channel, usage) -> {
          TlsVersionSelector.addToPipeline(channel.pipeline());
          channel
              .pipeline()
              .addLast(
                  new FlushConsolidationHandler(MAX_WRITES_PER_FLUSH, true),
                  new FixFrameDecoder(),
                  new FixConnection(channel, usage, sessions, metrics));
        });
  }

  /** Passes the name and the executor of each event loop. */
  public void registerThreads(BiConsumer<String, Executor> watcher) {
    server.registerThreads(watcher);
  }

  public int getPort() {
    return server.getPort();
  }

  @Override
  public void close() {
    server.close();
  }
}
