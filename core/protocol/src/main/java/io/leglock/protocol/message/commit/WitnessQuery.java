package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;

/**
 * Shard to the only venue of a group whose witness is not the default one. No ledger has that
 * witness, so this tells a restarted venue whom to ask for its {@link IntentReport}.
 *
 * @param witness a venue, or {@code Witnesses.NONE}
 */
public record WitnessQuery(int shard, long sequence, int witness) implements GroupMessage {
  @Override
  public MessageType getType() {
    return MessageType.WITNESS_QUERY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeLong(sequence).writeOptionalIndex(witness);
  }

  public static WitnessQuery decode(Decoder in) {
    return new WitnessQuery(in.readInt(), in.readLong(), in.readOptionalIndex());
  }
}
