package io.leglock.fuzz;

import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;

/** Fuzzes every wire message. */
public final class MessageFuzzer {
  public static void fuzzerTestOneInput(byte[] input) {
    FuzzOracles.checkRoundTrip(
        input,
        in -> {
          Message message = MessageType.decodeMessage(in);
          return out -> MessageType.encodeMessage(message, out);
        });
  }
}
