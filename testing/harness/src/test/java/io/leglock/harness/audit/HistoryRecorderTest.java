package io.leglock.harness.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.checker.format.HistoryWriter;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryRecorderTest {
  @TempDir Path directory;

  /** The checker joins records by the bytes of their keys, so a key must have one encoding. */
  @ParameterizedTest
  @ValueSource(strings = {"f81d4fae-7dec-11d0-a765-00a0c91e6bf6", "basket-1"})
  void writesTheBytesOfTheCheckersOwnRequest(String id) throws IOException {
    Group group =
        new Group(
            new GroupId(7, id),
            List.of(new Leg(0, 1, Side.BUY, 10, 10_025), new Leg(3, 999, Side.SELL, 200, 9_975)));
    Outcome outcome = Outcome.ofCommit(List.of(new Fill(0, 10, 10_001), new Fill(1, 200, 9_999)));
    try (HistoryRecorder history = new HistoryRecorder(directory.resolve("actual"), 0, 1)) {
      history.forClient(5, 7).recordStreamEvent(group, outcome, 40);
    }
    try (HistoryWriter writer = new HistoryWriter(directory.resolve("expected"))) {
      writer.writeRequest(
          new Request(
              new GroupKey(7, id),
              Request.Kind.STREAM,
              5,
              -1,
              0,
              List.of(
                  new OrderLeg(0, 0, 1, true, 10, 10_025),
                  new OrderLeg(1, 3, 999, false, 200, 9_975)),
              40,
              40,
              40,
              Request.Result.COMMITTED,
              "",
              List.of(new LegFill(0, 10, 10_001), new LegFill(1, 200, 9_999)),
              false,
              7,
              Request.NO_TIME));
    }

    assertThat(directory.resolve("actual")).hasSameBinaryContentAs(directory.resolve("expected"));
  }
}
