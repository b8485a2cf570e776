package io.leglock.consensus.raft;

import io.leglock.consensus.Health;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.replica.ConsensusMessage;

/** The payload of a {@code ConsensusMessage}. {@link ReplyFence} explains the first two fields. */
record Envelope(long restartToken, long challenge, Health health, PeerMessage message) {
  byte[] encodePayload() {
    return writePayload(new Encoder()).toByteArray();
  }

  /** Writes the fields of the {@code ConsensusMessage} that {@link #send} would send. */
  Encoder writeMessageFields(Encoder out, int shard) {
    int payloadStart = out.writeInt(shard).startLengthPrefix();
    return writePayload(out).finishLengthPrefix(payloadStart);
  }

  private Encoder writePayload(Encoder out) {
    out.writeFixedLong(restartToken).writeFixedLong(challenge);
    return out.writeInt(health.delayMicros()).write(message);
  }

  void send(ConsensusContext context, int shard, int node) {
    context
        .network()
        .send(
            Address.ofCoordinator(node, context.self().lane()),
            new ConsensusMessage(shard, encodePayload()));
  }

  static Envelope decode(byte[] payload) {
    Decoder in = new Decoder(payload);
    return new Envelope(
        in.readFixedLong(), in.readFixedLong(), new Health(in.readInt()), PeerMessage.decode(in));
  }
}
