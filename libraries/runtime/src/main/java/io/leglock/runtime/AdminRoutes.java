package io.leglock.runtime;

import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.fault.FaultRequest;
import io.leglock.runtime.http.ProblemException;
import io.leglock.runtime.monitor.NodeInfo;
import io.leglock.transport.ActorHost;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Assembles the POST routes of a process, each with the check of its token. */
public final class AdminRoutes {
  private AdminRoutes() {}

  /** Returns {@code configRoutes} and the routes of {@code markers} and {@code faults}, by path. */
  static Map<String, NodeInfo.AdminHandler> listHandlers(
      ConfigStore store,
      Map<String, NodeInfo.AdminHandler> configRoutes,
      @Nullable RecoveryMarkers markers,
      @Nullable FaultInjector faults) {
    Map<String, NodeInfo.AdminHandler> commands = new HashMap<>(configRoutes);
    if (markers != null) {
      commands.put(
          RecoveryMarkers.PREPARE_PATH,
          (token, body) ->
              Long.toString(markers.prepareRecovery(parseTime(body), System.currentTimeMillis()))
                  .getBytes(StandardCharsets.UTF_8));
      commands.put(RecoveryMarkers.JOIN_PATH, createTimeRoute(markers::joinRecovery));
      commands.put(RecoveryMarkers.COMPLETE_PATH, createTimeRoute(markers::recordRecovery));
    }
    commands.replaceAll(
        (path, handler) ->
            (token, body) -> {
              requireCurrentAdmin(store, token, ActorHost.getNowNs());
              return handler.handleRequest(token, body);
            });
    // Only this route works without a quorum, since it ends an injected partition.
    if (faults != null) {
      commands.put(FaultRequest.PATH, createRoute(faults::injectFault));
    }
    return commands;
  }

  /**
   * Throws unless {@code token} is a current admin token. It needs no lease, since a rollback
   * withholds the lease, and a recovery must follow.
   */
  public static void requireCurrentAdmin(ConfigStore store, String token, long nowNs) {
    if (!store.hasRecoveryAccess(nowNs)) {
      throw new ProblemException(
          ErrorCode.NO_QUORUM, store.findWaitReason().orElse(PolicySource.NO_LEASE_REASON));
    }
    if (!store.getPolicy().isAdmin(token)) {
      throw new ProblemException(ErrorCode.FORBIDDEN, "the token is not an admin token");
    }
  }

  private static NodeInfo.AdminHandler createTimeRoute(LongConsumer handler) {
    return createRoute(body -> handler.accept(parseTime(body)));
  }

  private static long parseTime(byte[] body) {
    return Long.parseLong(new String(body, StandardCharsets.UTF_8));
  }

  private static NodeInfo.AdminHandler createRoute(Consumer<byte[]> handler) {
    return (token, body) -> {
      handler.accept(body);
      return "{}".getBytes(StandardCharsets.UTF_8);
    };
  }
}
