package io.leglock.runtime.monitor;

import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.http.HttpServer;
import io.leglock.runtime.http.HttpSettings;
import io.leglock.runtime.http.Route;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What the HTTP server needs from its process. Any thread may call the suppliers.
 *
 * @param waitReason why the process is not ready, or empty if it is
 * @param adminRoutes by path
 */
public record NodeInfo(
    String name,
    Metrics metrics,
    PolicySource accessPolicy,
    ProcessMonitor monitor,
    Supplier<ClusterMembers> members,
    Supplier<Optional<String>> waitReason,
    Map<String, AdminHandler> adminRoutes) {
  /** Handles a POST, and may block. An {@link IllegalArgumentException} becomes status 400. */
  public interface AdminHandler {
    /**
     * Returns JSON. {@code token} is an admin's in the last known policy, which may have no lease.
     */
    byte[] handleRequest(String token, byte[] body);
  }

  /** Serves {@code routes} under this process's policy, and watches the server's threads. */
  public void bindServer(HttpServer server, HttpSettings settings, List<Route> routes) {
    server.bindPort(settings, accessPolicy, metrics, routes);
    server.registerThreads(monitor::watchThread);
  }
}
