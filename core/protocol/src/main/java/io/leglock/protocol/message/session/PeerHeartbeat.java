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
 * @param backlogAgeNs how long the sender's oldest ballot message has waited for the receiver's
 *     throttle, or 0 if none waits
 */
public record PeerHeartbeat(long sentNs, boolean isReply, int windowLimit, long backlogAgeNs)
    implements Message {

  public PeerHeartbeat(long sentNs, boolean isReply, int windowLimit) {
    this(sentNs, isReply, windowLimit, 0);
  }

  @Override
  public MessageType getType() {
    return MessageType.PEER_HEARTBEAT;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(sentNs).writeBoolean(isReply).writeInt(windowLimit).writeLong(backlogAgeNs);
  }

  public static PeerHeartbeat decode(Decoder in) {
    return new PeerHeartbeat(in.readLong(), in.readBoolean(), in.readInt(), in.readLong());
  }
}
