package io.leglock.formats;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import java.lang.reflect.Method;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

/** A format that decodes to one value. Most codecs are package-private, hence the reflection. */
enum ValueFormat {
  MESSAGE("protocol.message.MessageType", "decodeMessage", null),
  HANDSHAKE("transport.Handshake", "decode", null),
  ERROR_FRAME("transport.ErrorFrame", "decode", null),
  RAFT_MESSAGE("consensus.raft.Envelope", "decode", "encodePayload"),
  SHARD_ENTRY("coordinator.state.CommandBatch", "decode", null),
  SHARD_COMMAND("coordinator.state.Command", "decode", null),
  FINAL_GROUP("protocol.group.FinalGroup", "decode", null),
  LEDGER_GAP("participant.ledger.LedgerGap", "decode", null),
  CONFIG_POLL("runtime.config.replication.ConfigPoll", "decode", null),
  CONFIG_POLL_REPLY("runtime.config.replication.ConfigPoll$Reply", "decode", null),
  CONFIG_ENTRY("configlog.ConfigEntry", "decodeBytes", "encodeBytes"),
  MARKET_TABLE("protocol.market.MarketTable", "decodeBytes", null);

  private final String className;
  private final String decoderName;
  private final String encoderName;

  /** {@code encoderName} is null if {@link #encodeValue} knows the value's type. */
  ValueFormat(String className, String decoderName, String encoderName) {
    this.className = className;
    this.decoderName = decoderName;
    this.encoderName = encoderName;
  }

  Object decodeValue(byte[] bytes) throws ClassNotFoundException {
    Method decoder = findMethod(Class.forName("io.leglock." + className), decoderName);
    Object input = decoder.getParameterTypes()[0] == Decoder.class ? new Decoder(bytes) : bytes;
    return ReflectionSupport.invokeMethod(decoder, null, input);
  }

  byte[] encodeValue(Object value) {
    if (encoderName != null) {
      return (byte[])
          ReflectionSupport.invokeMethod(findMethod(value.getClass(), encoderName), value);
    }
    if (value instanceof MarketTable table) {
      return MarketTable.of(table.listEntries()).getBytes();
    }
    Encoder out = new Encoder();
    if (value instanceof Message message) {
      MessageType.encodeMessage(message, out);
    } else {
      out.write((Encodable) value);
    }
    return out.toByteArray();
  }

  private static Method findMethod(Class<?> type, String name) {
    return ReflectionSupport.findMethods(
            type, method -> method.getName().equals(name), HierarchyTraversalMode.BOTTOM_UP)
        .get(0);
  }
}
