package io.leglock.consensus;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.replica.ConsensusMessage;

/** The payload of a {@code ConsensusMessage}. {@link ReplyFence} explains the first two fields. */
record Envelope(long restartToken, long epoch, PeerMessage message) {
  void send(ConsensusContext context, int shard, int node) {
    Encoder out = new Encoder().writeFixedLong(restartToken).writeFixedLong(epoch).write(message);
    context
        .network()
        .send(
            Address.ofCoordinator(node, context.self().lane()),
            new ConsensusMessage(shard, out.toByteArray()));
  }

  static Envelope decode(byte[] payload) {
    Decoder in = new Decoder(payload);
    return new Envelope(in.readFixedLong(), in.readFixedLong(), PeerMessage.decode(in));
  }
}
