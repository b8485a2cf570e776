package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.client.Halt;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code halt} fields of a shard's most recent "on" requests, which identify their duplicates,
 * each with the halt ID that it got, and of its lifts by ID, each with 0. It is bounded, because
 * each snapshot holds it. A duplicate of an evicted call halts again.
 */
public final class HaltCalls implements Encodable {
  private static final int MAX_CALL_COUNT = 10_000;

  private final Map<Halt, Long> haltIdByCall = new LinkedHashMap<>();

  /** Returns null unless {@code call} is a duplicate. */
  public @Nullable Long findHaltId(Halt call) {
    return haltIdByCall.get(call);
  }

  public void addCall(Halt call, long haltId) {
    haltIdByCall.put(call, haltId);
    if (haltIdByCall.size() > MAX_CALL_COUNT) {
      haltIdByCall.remove(haltIdByCall.keySet().iterator().next());
    }
  }

  public Stream<Halt> streamLiftedHalts() {
    return haltIdByCall.entrySet().stream()
        .filter(entry -> entry.getValue() == 0)
        .map(Map.Entry::getKey);
  }

  HaltCalls copyCalls() {
    HaltCalls copy = new HaltCalls();
    copy.haltIdByCall.putAll(haltIdByCall);
    return copy;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(haltIdByCall.size());
    haltIdByCall.forEach((call, haltId) -> out.write(call).writeLong(haltId));
  }

  static HaltCalls decode(Decoder in, int snapshotVersion) {
    HaltCalls calls = new HaltCalls();
    for (int count = snapshotVersion >= 5 ? in.readInt() : 0; count > 0; count--) {
      calls.addCall(Halt.decode(in), snapshotVersion >= 6 ? in.readLong() : 0);
    }
    return calls;
  }
}
