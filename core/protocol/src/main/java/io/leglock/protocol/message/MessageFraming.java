package io.leglock.protocol.message;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;
import io.leglock.protocol.codec.MalformedDataException;

/**
 * Delimits messages in a stream. Each has a header with its length and its shard, so a thread can
 * route it without decoding its fields. An instance reads for one thread, and each message that it
 * returns is valid until the next read.
 */
public final class MessageFraming {
  public static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Decoder decoder = new Decoder(new byte[0]);
  private final EncodedMessage encodedMessage = new EncodedMessage();
  private int shard;

  public static void writeMessage(Message message, Encoder out) {
    if (message instanceof EncodedMessage encoded) {
      encoded.writeFramed(out);
      return;
    }
    int offset = out.claimBytes(HEADER_BYTES);
    MessageType.encodeMessage(message, out);
    int length = out.getLength() - offset - HEADER_BYTES;
    LittleEndian.putLong(out.getBuffer(), offset, LittleEndian.packInts(length, getShard(message)));
  }

  /** Consumes the next message of {@code stream}, and checks only its header and its type. */
  public EncodedMessage readEncodedMessage(Decoder stream) {
    Decoder in = readHeader(stream);
    MessageType type = MessageType.decode(in);
    return encodedMessage.wrap(
        type, shard, in.getBuffer(), in.getPosition(), in.getRemainingByteCount());
  }

  /**
   * Consumes and decodes the next message of {@code stream}.
   *
   * @throws MalformedDataException if a field is invalid or disagrees with the header
   */
  public Message readMessage(Decoder stream, MessageReader reader) {
    Decoder in = readHeader(stream);
    Message message = reader.readMessage(in);
    if (in.hasRemaining()) {
      throw new MalformedDataException(
          message.getType() + " has " + in.getRemainingByteCount() + " bytes after its last field");
    }
    if (getShard(message) != shard) {
      throw new MalformedDataException(
          message.getType() + " has shard " + getShard(message) + ", but its header has " + shard);
    }
    return message;
  }

  private Decoder readHeader(Decoder stream) {
    int length = stream.readFixedInt();
    shard = stream.readFixedInt();
    if (length < 0 || shard < EncodedMessage.NO_SHARD) {
      throw new MalformedDataException(
          "a message header has length " + length + " and shard " + shard);
    }
    return decoder.wrap(stream.getBuffer(), stream.skipBytes(length), length);
  }

  private static int getShard(Message message) {
    ShardMessage shardMessage = message.asShardMessage();
    return shardMessage == null ? EncodedMessage.NO_SHARD : shardMessage.shard();
  }
}
