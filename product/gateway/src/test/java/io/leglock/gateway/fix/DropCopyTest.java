package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DropCopyTest extends FixGatewayFixture {
  private static final String DROP_COPY_LOGON = "35=A|34=%d|57=DROPCOPY|98=0|108=300|554=secret";
  private static final List<Leg> LEGS =
      IntStream.range(0, 6).mapToObj(index -> new Leg(index % 4, index, Side.BUY, 1, 100)).toList();

  @Test
  void reportsAgainTheFillsThatTheStoreHasEvicted() throws Exception {
    int groupCount = 4_000;
    commitGroups(0, groupCount);
    List<String> execIds = new ArrayList<>();
    try (FixPeer peer = reopenSession("A", DROP_COPY_LOGON.formatted(1))) {
      while (execIds.size() < groupCount * LEGS.size()) {
        execIds.add(getField(peer.expectMessage("35=8"), 17));
      }
    }

    try (FixPeer peer = reopenSession("A", DROP_COPY_LOGON.formatted(2))) {
      peer.sendText(
          peer.formatMessage("35=2|34=3|7=502|16=9000")
              + peer.formatMessage("35=2|34=4|7=9001|16=0"));
      peer.expectMessage("35=4|34=502");
      while (!peer.readMessage().contains("|35=4|34=9001|")) {
        // Reports can precede the second gap fill.
      }
      // The shards can interleave in another order than before.
      Set<String> lostExecIds = new HashSet<>(execIds.subList(500, execIds.size()));
      Set<String> unrepeatedExecIds = new HashSet<>(execIds.subList(400, execIds.size()));
      while (!lostExecIds.isEmpty()) {
        String execId = getField(peer.expectMessage("35=8|97=Y"), 17);
        assertThat(unrepeatedExecIds.remove(execId)).as(execId).isTrue();
        lostExecIds.remove(execId);
      }
    }
  }

  @Test
  void logonWithACursorResendsNoReportFromAfterIt() throws Exception {
    commitGroups(0, 1);
    String cursor;
    try (FixPeer peer = reopenSession("A", DROP_COPY_LOGON.formatted(1))) {
      cursor = readCursor(peer);
      commitGroups(1, 2);
      readCursor(peer);
    }

    try (FixPeer peer = reopenSession("A", DROP_COPY_LOGON.formatted(2) + "|20002=" + cursor)) {
      // The consumer has processed the Logon, the first group and two reports of the second.
      peer.sendMessage("35=2|34=3|7=10|16=0");
      String message;
      do {
        message = peer.readMessage();
      } while (!getField(message, 34).equals("10"));

      assertThat(message).contains("|35=4|");
      assertThat(getField(peer.expectMessage("35=8|66=" + formatId(1)), 17)).endsWith(":1:1");
    }
  }

  private static String readCursor(FixPeer peer) throws Exception {
    for (int index = 1; index < LEGS.size(); index++) {
      peer.expectMessage("35=8");
    }
    return getField(peer.expectMessage("35=8"), 58).substring("CURSOR: ".length());
  }

  @Test
  void logonWithTheLatestCursorSkipsEarlierFills() throws Exception {
    commitGroups(0, 1);
    try (FixPeer peer = reopenSession("A", DROP_COPY_LOGON.formatted(1) + "|20002=latest")) {
      // A fill that precedes the start is skipped, so this commits until one follows it.
      for (int index = 1; !peer.hasInput(); index++) {
        commitGroups(index, index + 1);
      }
      assertThat(peer.expectMessage("35=8")).doesNotContain("66=" + formatId(0));
    }
  }

  @Test
  void heartbeatsKeepASessionWhoseOutputIsBlocked() throws Exception {
    int groupCount = 4_000;
    commitGroups(0, groupCount);
    try (FixPeer peer =
        reopenSession("A", DROP_COPY_LOGON.formatted(1).replace("108=300", "108=3"))) {
      int sequence = 2;
      for (int elapsedMs = 0; elapsedMs < 10_000; elapsedMs += 100) {
        peer.sendMessage("35=0|34=" + sequence++);
        Thread.sleep(100);
      }
      for (int fillCount = 0; fillCount < groupCount * LEGS.size(); ) {
        String message = peer.readMessage();
        assertThat(message).isNotEmpty();
        if (message.contains("|35=8|") && ++fillCount % 100 == 0) {
          peer.sendMessage("35=0|34=" + sequence++);
        }
      }
    }
  }

  @Test
  void invalidCursorKeepsThePosition() throws Exception {
    commitGroups(0, 1);
    try (FixPeer peer = reopenSession("A", DROP_COPY_LOGON.formatted(1))) {
      peer.expectMessage("66=" + formatId(0));
    }
    try (FixPeer peer = reopenSession("A", DROP_COPY_LOGON.formatted(2) + "|20002=wrong")) {
      peer.expectMessage("35=5");
    }
    commitGroups(1, 2);
    try (FixPeer peer = reopenSession("A", DROP_COPY_LOGON.formatted(3))) {
      peer.expectMessage("35=8|66=" + formatId(1));
    }
  }

  private void commitGroups(int firstIndex, int endIndex) {
    IntStream.range(firstIndex, endIndex)
        .mapToObj(
            index ->
                client.submit(
                    new Group(new GroupId(7, formatId(index)), LEGS), Duration.ofSeconds(30)))
        .toList()
        .forEach(result -> assertThat(result.join().outcome()).isNotNull());
  }

  private static String formatId(int index) {
    return "%064d".formatted(index);
  }
}
