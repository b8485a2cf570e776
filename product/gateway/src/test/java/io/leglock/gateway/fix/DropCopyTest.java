package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.gateway.http.FeedReadQueue;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
      int firstIndex = execIds.indexOf(getField(peer.expectMessage("35=8"), 17));
      assertThat(firstIndex).isBetween(400, 500);
      for (String execId : execIds.subList(firstIndex + 1, firstIndex + 1_000)) {
        peer.expectMessage("97=Y|17=" + execId);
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
  void waitsForTheFeedReadsOfOtherSessions() throws Exception {
    commitGroups(0, 1);
    FeedReadQueue feedReads = new FeedReadQueue(1, Duration.ofMillis(20));
    CompletableFuture<String> otherRead = new CompletableFuture<>();
    CompletableFuture<String> otherResult = feedReads.runRead(() -> otherRead);
    Grant grant = new Grant("trader", List.of(AccountRange.ALL), false);
    DropCopy dropCopy = new DropCopy(client, feedReads, grant, settings.accessPolicy());
    for (int pollCount = 0; pollCount < 100; pollCount++) {
      assertThat(dropCopy.pollReports(2)).isEmpty();
      Thread.sleep(10);
    }

    otherRead.complete("page");
    assertThat(otherResult.join()).isEqualTo("page");
    List<OutgoingMessage> reports;
    do {
      reports = dropCopy.pollReports(2);
    } while (reports.isEmpty());
    assertThat(reports).hasSameSizeAs(LEGS);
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
