package io.leglock.server;

import io.leglock.server.control.ConfigStore;
import io.leglock.server.fault.FaultRequest;
import java.util.Optional;

/** A running coordinator node or venue. Its {@link ServerContext} owns its resources. */
interface Server extends ConfigStore.Listener {
  /** Returns why the process cannot serve groups, or nothing if it is ready. */
  Optional<String> findWaitReason();

  /** Applies the clock step and the venue settings of {@code request}. */
  void injectVenueFault(FaultRequest request);

  /** Passes this process's duties to others before a planned exit. It blocks for a bounded time. */
  default void prepareShutdown() {}
}
