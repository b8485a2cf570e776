package io.leglock.runtime;

import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.fault.FaultRequest;
import java.io.IOException;
import java.util.Optional;

/** A running coordinator node, venue or gateway. Its {@link ServerContext} owns its resources. */
public interface Server extends ConfigStore.Listener {
  /** Starts a server. It is called again after a damaged log has been moved aside. */
  interface Factory {
    Server startServer(ServerContext context) throws IOException;
  }

  /** Returns why the process cannot serve groups, or nothing if it is ready. */
  Optional<String> findWaitReason();

  /** Applies the clock step and the venue settings of {@code request}. */
  default void injectVenueFault(FaultRequest request) {
    throw new IllegalArgumentException("clockStepMs and venueSettings apply only to venues");
  }

  /** Passes this process's duties to others before a planned exit. It blocks for a bounded time. */
  default void prepareShutdown() {}
}
