package io.leglock.sdk;

/**
 * How {@link VenueHost} runs a venue.
 *
 * @param hasEngineThread whether the engine has a thread apart from the sockets. It is off by
 *     default because each batch then costs two hand-offs. Turn it on if one core is not enough;
 *     see journal/threads.md.
 * @param tickNs if positive, a venue without an engine thread reads, syncs and writes once in this
 *     interval. It is 0 by default because it adds latency. Set it where many venues share few
 *     cores; see journal/wake-ups.md.
 */
public record HostOptions(boolean hasEngineThread, int tickNs, LinkFilter.Factory filterFactory) {
  public static final HostOptions DEFAULT =
      new HostOptions(false, 0, (network, engine, setup) -> new DirectLink(network, engine));

  public HostOptions withEngineThread() {
    return new HostOptions(true, tickNs, filterFactory);
  }
}
