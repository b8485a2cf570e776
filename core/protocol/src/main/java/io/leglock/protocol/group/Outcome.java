package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A group's final result: committed with its fills, or aborted with a reason and no fill. */
public record Outcome(@Nullable AbortReason abortReason, List<Fill> fills) implements Encodable {
  public static Outcome ofCommit(List<Fill> fills) {
    return new Outcome(null, fills);
  }

  public static Outcome ofAbort(AbortReason reason) {
    return new Outcome(reason, List.of());
  }

  public boolean isCommitted() {
    return abortReason == null;
  }

  @Override
  public void encode(Encoder out) {
    out.writeNullable(abortReason).writeList(fills);
  }

  public static Outcome decode(Decoder in) {
    return new Outcome(in.readNullable(AbortReason::decode), in.readList(Fill::decode));
  }
}
