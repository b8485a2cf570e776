package io.leglock.transport;

import io.leglock.protocol.codec.Decoder;

/** The first byte of a frame's payload. The ordinal is the wire code. */
enum FrameKind {
  /** The first frame in each direction. */
  HANDSHAKE,
  /** One or more messages. */
  MESSAGES,
  /** Shows a peer that its frames arrive, when there is no message to send back. */
  HEARTBEAT,
  /** Says why the sender is closing the connection. */
  ERROR,
  /** Carries the sender's clock. */
  PING,
  /** Returns the time of the last PING, plus how long its receiver has held it. */
  PONG;

  private static final FrameKind[] VALUES = values();

  static FrameKind decode(Decoder in) {
    return in.readEnum(VALUES);
  }
}
