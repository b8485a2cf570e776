package io.leglock.protocol.actor;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageFraming;
import io.leglock.protocol.message.MessageReader;
import java.util.Arrays;

/**
 * Delivers a message without a socket, in the form that a socket gives it. The bytes are then
 * overwritten, so an actor that retains a view fails.
 */
public final class WireDelivery {
  private final Encoder bytes = new Encoder();
  private final MessageFraming framing = new MessageFraming();
  private final MessageReader reader = new MessageReader();

  public void deliverMessage(Actor receiver, Address sender, Message message, long nowNs) {
    MessageFraming.writeMessage(message, bytes.clear());
    Decoder in = new Decoder(bytes.getBuffer(), 0, bytes.getLength());
    receiver.onMessage(sender, framing.readMessage(in, reader), nowNs);
    Arrays.fill(bytes.getBuffer(), 0, bytes.getLength(), (byte) 0xFF);
  }
}
