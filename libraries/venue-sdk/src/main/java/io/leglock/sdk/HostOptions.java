package io.leglock.sdk;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.storage.log.FileLog;
import io.leglock.transport.ActorHost;

/**
 * How {@link VenueHost} runs a venue.
 *
 * @param hasEngineThread whether the engine has a thread apart from the sockets. It is off by
 *     default because each batch then costs two hand-offs. Turn it on if one core is not enough;
 *     see journal/threads.md.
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

  public HostOptions withEngineThread() {
    return new HostOptions(true, loopConfigurer, filterFactory);
  }
}
