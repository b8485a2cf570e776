package io.leglock.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.HaltReply;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardHaltsTest {
  @Test
  void listsEachChangeOnceDespiteClockSkewAndPartialChanges() {
    List<HaltChange> first =
        List.of(createChange(true, 10), createChange(false, 20), createChange(true, 30));
    HaltChange partial = createChange(false, 900_000);
    List<HaltChange> second =
        List.of(
            createChange(true, 510),
            createChange(true, 515),
            createChange(false, 520),
            createChange(true, 530),
            partial);

    ShardHalts halts =
        new ShardHalts(
            List.of(new HaltReply(1, List.of(), first), new HaltReply(2, List.of(), second)));

    assertThat(halts.mergeHistories())
        .containsExactly(first.get(0), first.get(1), first.get(2), partial);
  }

  private static HaltChange createChange(boolean halted, long unixTimeMs) {
    return new HaltChange(7, halted, "admin", unixTimeMs);
  }
}
