package io.leglock.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Keeps the last address of each host name, so that no reconnection waits for a name server. It is
 * thread-safe.
 */
final class HostResolver {
  /** Lookups block, so they run off the event loops. Each name has at most one at a time. */
  static final HostResolver PROCESS =
      new HostResolver(
          InetAddress::getByName,
          Executors.newCachedThreadPool(new DefaultThreadFactory("leglock-resolver", true)));

  interface NameService {
    InetAddress findAddress(String host) throws UnknownHostException;
  }

  private final Map<String, InetAddress> addressesByHost = new HashMap<>();
  private final Map<String, CompletableFuture<InetAddress>> lookupsByHost = new HashMap<>();
  private final NameService nameService;
  private final Executor executor;

  HostResolver(NameService nameService, Executor executor) {
    this.nameService = nameService;
    this.executor = executor;
  }

  /** Looks {@code host} up before its first dial, which may come during an outage. */
  void prefetchHost(String host) {
    var unused = resolveHost(host);
  }

  /**
   * Returns the last known address at once, if there is one, and refreshes it for the next call.
   */
  synchronized CompletableFuture<InetAddress> resolveHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(literal);
    }
    CompletableFuture<InetAddress> lookup = lookupsByHost.get(host);
    if (lookup == null || lookup.isDone()) {
      lookup = startLookup(host);
      lookupsByHost.put(host, lookup);
    }
    InetAddress known = addressesByHost.get(host);
    return known == null ? lookup : CompletableFuture.completedFuture(known);
  }

  private CompletableFuture<InetAddress> startLookup(String host) {
    CompletableFuture<InetAddress> lookup = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            InetAddress address = nameService.findAddress(host);
            synchronized (this) {
              addressesByHost.put(host, address);
            }
            lookup.complete(address);
          } catch (UnknownHostException | RuntimeException e) {
            lookup.completeExceptionally(e);
          }
        });
    return lookup;
  }
}
