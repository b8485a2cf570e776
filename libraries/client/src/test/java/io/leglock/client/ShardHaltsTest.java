package io.leglock.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.HaltReply;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
        .containsExactly(second.get(0), second.get(2), second.get(3), partial);
  }

  @Test
  void keepsAHaltThatTheFirstShardMissed() {
    List<HaltChange> complete =
        List.of(createChange(true, 1_000), createChange(false, 12_000), createChange(true, 29_000));
    List<HaltChange> partial = List.of(createChange(true, 29_000));

    ShardHalts halts =
        new ShardHalts(
            List.of(new HaltReply(1, List.of(), partial), new HaltReply(2, List.of(), complete)));

    assertThat(halts.mergeHistories()).isEqualTo(complete);
  }

  @Test
  @ExpectedToFail(
      value = "a logged change has no call ID, so equal changes within a minute count as one",
      withExceptions = AssertionError.class)
  void keepsTwoHaltsThatReachedDifferentShards() {
    HaltChange firstHalt = createChange(true, 1_000);
    HaltChange lift = createChange(false, 12_000);
    HaltChange secondHalt = createChange(true, 29_000);

    ShardHalts halts =
        new ShardHalts(
            List.of(
                new HaltReply(1, List.of(), List.of(firstHalt, lift)),
                new HaltReply(2, List.of(), List.of(secondHalt))));

    assertThat(halts.mergeHistories()).containsExactly(firstHalt, lift, secondHalt);
  }

  @Test
  void findsTheAuthorOfAHaltThatOnlySomeShardsHaveLifted() {
    HaltChange halt = createChange(true, 1_000);
    ShardHalts halts =
        new ShardHalts(
            List.of(
                new HaltReply(
                    1, List.of(), List.of(createChange(true, 1_001), createChange(false, 9_000))),
                new HaltReply(2, List.of(new Halt(7, 1)), List.of(halt))));

    assertThat(halts.findHaltingChanges()).containsOnlyKeys(7).containsValue(halt);
  }

  private static HaltChange createChange(boolean halted, long unixTimeMs) {
    return new HaltChange(7, halted, "admin", unixTimeMs);
  }
}
