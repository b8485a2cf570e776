package io.leglock.gateway.binary;

import io.leglock.client.ForwardedConnection;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;

/** A connection whose token the gateway has accepted. */
final class TraderSession {
  final Address client;
  final String token;
  final String tokenHash;
  Grant grant;
  ForwardedConnection connection;

  TraderSession(Address client, String token, String tokenHash, Grant grant) {
    this.client = client;
    this.token = token;
    this.tokenHash = tokenHash;
    this.grant = grant;
    connection = new ForwardedConnection(client, token, grant.name());
  }
}
