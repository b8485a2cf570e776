package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.List;

/** The content of one Raft entry, proposed by the leader of {@code term}. */
public record CommandBatch(int term, List<Command> commands) implements Encodable {
  private static final FormatVersion FORMAT = new FormatVersion("shard log entry", 1, 2);

  @Override
  public void encode(Encoder out) {
    out.write(FORMAT).writeInt(term).writeList(commands);
  }

  public static CommandBatch decode(Decoder in) {
    FORMAT.verify(in);
    return new CommandBatch(in.readInt(), in.readList(Command::decode));
  }
}
