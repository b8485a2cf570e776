package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.List;

/** The content of one Raft entry, proposed by the leader of {@code term} at {@code unixTimeMs}. */
public record CommandBatch(int term, long unixTimeMs, List<Command> commands) implements Encodable {
  /** The time of an entry of format version 1. */
  static final long NO_TIME = -1;

  static final FormatVersion FORMAT = new FormatVersion("shard log entry", 1, 3);

  @Override
  public void encode(Encoder out) {
    writeHeader(out, term, unixTimeMs, commands.size());
    commands.forEach(out::write);
  }

  /** Writes what precedes the commands. */
  public static Encoder writeHeader(Encoder out, int term, long unixTimeMs, int commandCount) {
    return out.write(FORMAT).writeInt(term).writeLong(unixTimeMs).writeInt(commandCount);
  }

  public static CommandBatch decode(Decoder in) {
    int version = FORMAT.verify(in);
    return new CommandBatch(in.readInt(), readTimeMs(in, version), in.readList(Command::decode));
  }

  static long readTimeMs(Decoder in, int version) {
    return version >= 2 ? in.readLong() : NO_TIME;
  }
}
