package io.leglock.sdk;

import io.leglock.runtime.ServerContext;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.storage.log.FileLog;
import io.leglock.transport.ActorHost;

/**
 * How {@link VenueHost} runs a venue.
 *
 * @param hasEngineThread whether the engine has a thread apart from the sockets.
 */
public record HostOptions(
    boolean hasEngineThread, LoopConfigurer loopConfigurer, LinkFilter.Factory filterFactory) {
  public static final HostOptions DEFAULT =
      new HostOptions(
          false,
          (config, host, ledger) -> {},
          (network, engine, setup) -> new DirectLink(network, engine));

  /** Sets when a venue without an engine thread reads and syncs, before it starts. */
  public interface LoopConfigurer {
    void configureLoop(ClusterConfig config, ActorHost host, FileLog ledger);
  }

  /**
   * Returns the default options, with an engine thread if {@code process} sets {@code highLoad}.
   */
  public static HostOptions fromConfig(ProcessConfig process) {
    return process.getVenueConfig().highLoad() && ServerContext.hasCoresForSecondThread()
        ? DEFAULT.withEngineThread()
        : DEFAULT;
  }

  public HostOptions withEngineThread() {
    return new HostOptions(true, loopConfigurer, filterFactory);
  }
}
