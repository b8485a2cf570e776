package io.leglock.transport;

import java.util.Locale;

/** Why the transport closed a connection. Each is a label of the {@code link_errors} counter. */
enum LinkError {
  MALFORMED_FRAME,
  OVERSIZED_FRAME,
  FORBIDDEN_MESSAGE,
  WRONG_VERSION,
  WRONG_CLUSTER,
  WRONG_IDENTITY,
  OUTDATED_DATA,
  TLS_FAILURE,
  HANDSHAKE_TIMEOUT,
  SILENT_PEER,
  SLOW_PEER,
  TOO_MANY_CONNECTIONS,
  REJECTED_BY_PEER,
  UNEXPECTED_EXCEPTION;

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
