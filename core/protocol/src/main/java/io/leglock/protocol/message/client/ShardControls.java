package io.leglock.protocol.message.client;

import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What operators have set on a shard. */
public record ShardControls(List<Halt> halts, List<TradeDateStatus> tradeDates)
    implements Encodable {
  public static final ShardControls NONE = new ShardControls(List.of(), List.of());

  public Set<Integer> listDroppedEpochDays() {
    return listEpochDays(TradeDateStatus.State.DROPPED);
  }

  public Set<Integer> listClosedEpochDays() {
    return listEpochDays(TradeDateStatus.State.CLOSED);
  }

  private Set<Integer> listEpochDays(TradeDateStatus.State state) {
    return tradeDates.stream()
        .filter(date -> date.state() == state)
        .map(TradeDateStatus::epochDay)
        .collect(Collectors.toSet());
  }

  @Override
  public void encode(Encoder out) {
    out.writeList(halts).writeList(tradeDates);
  }

  public static ShardControls decode(Decoder in) {
    return new ShardControls(in.readList(Halt::decode), in.readList(TradeDateStatus::decode));
  }
}
