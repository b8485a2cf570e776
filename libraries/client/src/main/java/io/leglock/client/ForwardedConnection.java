package io.leglock.client;

import io.leglock.protocol.actor.Address;
import org.agrona.collections.Long2ObjectHashMap;

/** A trader's authenticated connection to a gateway, and the requests that are open for it. */
public final class ForwardedConnection {
  final Address client;
  final String token;
  final String tokenName;

  /** By the sequence number that all attempts of one call of the client share. */
  final Long2ObjectHashMap<ForwardedSubmit> submitsBySequence = new Long2ObjectHashMap<>();

  int openRequestCount;
  boolean isClosed;

  public ForwardedConnection(Address client, String token, String tokenName) {
    this.token = token;
    this.client = client;
    this.tokenName = tokenName;
  }

  /** Ends the retries of its requests. An attempt in flight still gets its reply. */
  public void close() {
    isClosed = true;
  }
}
