package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.PolicySource;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/** The session layer, over a real socket. */
class FixSessionTest extends FixGatewayFixture {
  private static final String LIST =
      "66=a|394=3|68=2|73=2|11=a1|67=1|1=A0007|100=V00|55=S0001|54=1|38=1|40=2|44=100"
          + "|11=a2|67=2|1=A0007|100=V01|55=S0001|54=2|38=1|40=2|44=100";

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "/fix-session-cases.csv")
  void passesSessionCase(String name, String script) throws Exception {
    try (FixPeer peer = openSession(name)) {
      peer.runScript(script);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "35=A, 35=0, MsgType(35)",
    "34=1, 34=1|56=OTHER, TargetCompID(56)",
    "34=1, 34=1|52=20200101-00:00:00, SendingTime",
    "34=1, 34=1|43=Y, invalid",
    "34=1, 34=0, MsgSeqNum(34)",
    "108=300, 108=301, HeartBtInt(108)",
    "98=0, 98=0|464=Y, TestMessageIndicator(464)",
    "98=0, 98=0|20001=Strike, (20001) is Strike"
  })
  void keepsSessionAfterInvalidLogon(String field, String replacement, String expectedText)
      throws Exception {
    try (FixPeer first = openSession("A");
        FixPeer second = new FixPeer(gateway.getPort(), "A")) {
      first.runScript("> 35=M|34=2|66=a; < 35=j; > 35=5|34=3; < 35=5; closed");
      second.sendMessage(LOGON.replace(field, replacement));
      assertThat(second.expectMessage("35=5")).contains(expectedText);
    }
    try (FixPeer peer = reopenSession("A", "35=A|34=4|98=0|108=300|789=2|554=secret")) {
      peer.runScript("< 35=j|34=2|43=Y; < 35=4|34=3|36=5");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "\\|10=\\d+, |10=999",
    "\\|10=\\d+, |10=7",
    "\\|9=\\d+, |9=20",
    "\\|9=\\d+, |9=90",
    "\\|9=\\d+, |9=9000",
    "\\|9=\\d+, |9=-x",
    "\\|9=\\d+, ''",
    "35=1\\|(52=[^|]+), $1|35=1",
    "112=, 1x2=",
    "35=, 36=",
    "112=.*, ''",
    "^8=FIX, garbage"
  })
  void ignoresGarbledMessage(String regex, String replacement) throws Exception {
    try (FixPeer peer = openSession("A")) {
      peer.sendText(peer.formatMessage("35=1|34=2|112=a").replaceFirst(regex, replacement));
      peer.runScript("> 35=1|34=2|112=b; < 35=0|34=2|112=b");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "355=text, 354",
    "453=1.0|448=a, NoPartyIDs(453) is 1.0",
    "354=7|355=Zurich|20010=-500, EncodedText(355) extends over tag 20010",
    "354=17|355=Zurich|20010=-500, EncodedText(355) extends over tag 20010",
    "354=7|355=Zurich, ''",
    "354=900|355=Zurich, ''"
  })
  void rejectsIntactMessageWithUnparsableField(String fields, String expectedText)
      throws Exception {
    try (FixPeer peer = openSession("A")) {
      peer.runScript(
          "> 35=1|34=3|112=next; < 35=2|7=2; > 35=E|34=2|43=Y|122=NOW|" + LIST + "|" + fields);
      assertThat(getField(peer.expectMessage("35=3|45=2"), 58)).contains(expectedText);
      peer.expectMessage("35=0|112=next");
      assertThat(coordinator.groups).isEmpty();
    }
  }

  @Test
  void startsNoListFromTheFutureButReturnsItsOutcome() throws Exception {
    String sendingTime = OutgoingMessage.formatTime(Instant.now().plusSeconds(115));
    try (FixPeer peer = openSession("A")) {
      peer.runScript("> 35=E|34=2|52=" + sendingTime + "|" + LIST + "; < 39=8; < 39=8");
      assertThat(peer.expectMessage("35=N|431=7")).contains("is ahead of the gateway's clock");
      peer.runScript("> 35=E|34=3|" + LIST + "; < 39=2; < 39=2; < 35=N|431=6");
      peer.runScript("> 35=E|34=4|52=" + sendingTime + "|" + LIST + "; < 39=2|97=Y");
    }
  }

  @Test
  void answersAResentListFromTheFutureWithoutWaitingForItsSendingTime() throws Exception {
    String sendingTime = OutgoingMessage.formatTime(Instant.now().plusSeconds(115));
    try (FixPeer peer = openSession("A")) {
      peer.runScript("> 35=E|34=2|97=Y|52=" + sendingTime + "|" + LIST);
      assertThat(peer.expectMessage("35=N")).contains("UNKNOWN", "is ahead of the gateway's clock");
    }
  }

  @Test
  void logsOutAfterOtherBeginString() throws Exception {
    try (FixPeer peer = openSession("A")) {
      peer.sendText(peer.formatMessage("35=0|34=2").replace("FIX.4.4", "FIX.4.2"));
      assertThat(peer.expectMessage("35=5")).contains("BeginString(8) is FIX.4.2");
    }
  }

  @Test
  void sendsHeartbeatAndTestRequestThenReleasesSilentPeersCompId() throws Exception {
    try (FixPeer silent = new FixPeer(gateway.getPort(), "A")) {
      silent.sendMessage(LOGON.replace("108=300", "108=4"));
      silent.runScript("< 35=A; < 35=0; < 35=1; closed");
      reopenSession("A", LOGON).close();
    }
  }

  @Test
  void resendsFullStoreInOrderBeforeNewMessages() throws Exception {
    int lastSequence = 1_000;
    try (FixPeer peer = openSession("A")) {
      List<String> bodies = new ArrayList<>();
      for (int sequence = 2; sequence <= lastSequence; sequence++) {
        peer.sendMessage("35=M|34=" + sequence + "|66=" + sequence + "x".repeat(10_000));
        bodies.add(getField(peer.expectMessage("35=j"), 379));
      }
      peer.runScript("> 35=2|34=1001|7=1|16=0; > 35=1|34=1002|112=last");

      int firstStored = Integer.parseInt(getField(peer.expectMessage("35=4|34=1"), 36));
      assertThat(firstStored).isBetween(100, 300);
      for (int sequence = firstStored; sequence <= lastSequence; sequence++) {
        assertThat(getField(peer.expectMessage("43=Y|34=" + sequence), 379))
            .isEqualTo(bodies.get(sequence - 2));
      }
      assertThat(peer.expectMessage("35=0|34=1001|112=last")).doesNotContain("|43=");
    }
  }

  @Test
  void logsOutDropCopyWithInvalidCursor() throws Exception {
    try (FixPeer peer = new FixPeer(gateway.getPort(), "A")) {
      peer.sendMessage(LOGON.replace("34=1", "34=1|57=DROPCOPY") + "|20002=wrong");
      peer.expectMessage("35=A|50=DROPCOPY");
      assertThat(peer.expectMessage("35=5")).contains("cursor \"wrong\"");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "A0008, |97=Y, FORBIDDEN",
    "nobody, |97=Y, INVALID",
    "A0008, '', FORBIDDEN",
    "nobody, '', INVALID"
  })
  void rejectsNoOrderOfCopyWithOtherAccount(String account, String flag, String expectedCode)
      throws Exception {
    try (FixPeer peer = openSession("A")) {
      peer.sendMessage("35=E|34=2|" + LIST);
      String reply;
      do {
        reply = peer.readMessage();
      } while (reply.contains("|35=8|"));
      assertThat(reply).contains("COMMITTED");

      peer.sendMessage("35=E|34=3" + flag + "|" + LIST.replace("A0007", account));
      assertThat(peer.expectMessage("35=N|431=5|73=0")).contains("REJECTED: " + expectedCode);
    }
  }

  /** The list may be an unflagged repeat of one that filled through another gateway. */
  @Test
  void servesNothingAndRejectsNoOrderWithoutConfigLease() throws Exception {
    try (FixPeer peer = openSession("A");
        FixPeer latePeer = new FixPeer(gateway.getPort(), "B")) {
      hasLease = false;

      peer.sendMessage("35=E|34=2|" + LIST);
      assertThat(peer.expectMessage("35=N|431=5|73=0")).contains("REFUSED: NO_QUORUM");
      peer.sendMessage("35=M|34=3|66=a");
      assertThat(peer.expectMessage("35=j")).contains("NO_QUORUM");
      latePeer.sendMessage(LOGON);
      assertThat(latePeer.expectMessage("35=5")).contains(PolicySource.NO_LEASE_REASON);
      assertThat(coordinator.groups).isEmpty();
    }
  }
}
