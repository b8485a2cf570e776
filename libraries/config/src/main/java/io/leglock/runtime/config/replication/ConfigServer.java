package io.leglock.runtime.config.replication;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Decoder;

/** The part of a {@link ConfigActor} that only a coordinator node has. */
public interface ConfigServer {
  /** Creates a server that shares the state of its actor. */
  interface Factory<S extends ConfigServer> {
    S createServer(ConfigContext context, ConfigLease lease, ConfigFetcher fetcher);
  }

  void answerPoll(Address sender, ConfigPoll poll, long nowNs);

  /** Tells a removed node that it has left, and takes nothing from it. */
  void answerRemovedNodePoll(Address sender, ConfigPoll poll);

  /** Decodes and answers a request for a market table. */
  void answerTableRequest(Address sender, Decoder in);

  /** Decodes a message of the config log's Raft group, and passes it to the local replica. */
  void onConsensusMessage(Address sender, Decoder in, long nowNs);

  void onReply(int node, ConfigPoll.Reply reply);

  /** Returns the time of the next call. */
  long poll(long nowNs);
}
