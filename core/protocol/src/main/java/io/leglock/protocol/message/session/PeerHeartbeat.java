package io.leglock.protocol.message.session;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;

/**
 * Venue to venue, and echoed at once: the reply shows that the peer has read what was sent until
 * {@code sentNs}. Like a logon it is session administration, which the throttle does not count.
 *
 * @param windowLimit the messages that the sender accepts from a peer in one throttle window
 */
public record PeerHeartbeat(long sentNs, boolean isReply, int windowLimit) implements Message {

  @Override
  public MessageType getType() {
    return MessageType.PEER_HEARTBEAT;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(sentNs).writeBoolean(isReply).writeInt(windowLimit);
  }

  public static PeerHeartbeat decode(Decoder in) {
    return new PeerHeartbeat(in.readLong(), in.readBoolean(), in.readInt());
  }
}
