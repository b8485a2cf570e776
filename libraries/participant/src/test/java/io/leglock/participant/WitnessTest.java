package io.leglock.participant;

import static io.leglock.participant.ScriptedVenue.selectMessages;
import static io.leglock.participant.ledger.LockEvent.EXECUTED;
import static io.leglock.participant.ledger.LockEvent.EXPIRED;
import static io.leglock.participant.ledger.LockEvent.IN_DOUBT;
import static io.leglock.participant.ledger.LockEvent.RESERVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.IntentReport;
import io.leglock.protocol.message.commit.IntentRequest;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.WitnessQuery;
import io.leglock.protocol.paxos.Witnesses;
import io.leglock.storage.log.MemoryLog;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One-venue groups. Venue 0 and {@code PEER} are each other's witness. */
class WitnessTest extends GroupScript {
  private static final IntentRequest STORE_INTENT = new IntentRequest(0, GROUP, true);
  private static final IntentRequest QUERY_INTENT = new IntentRequest(0, GROUP, false);
  private static final IntentReport HAS_INTENT = new IntentReport(0, GROUP, true);
  private static final IntentReport NO_INTENT = new IntentReport(0, GROUP, false);

  /** The records that release 0.1.0 wrote for {@code venue.requestVote(GROUP, 0)}. */
  private static final List<String> FORMAT_1_RECORDS =
      List.of(
          "0001000b0200",
          "01a01ffface204020eb717010700000000000000ffffffffffffffff01000112e7070aa94e00");

  @Test
  void keepsTheLockAndIgnoresConfirmUntilTheWitnessHasTheIntent() {
    venue.requestVote(GROUP, 0);
    List<ScriptedVenue.SentMessage> messages = venue.advanceMs(3000);
    assertThat(selectMessages(messages, PEER)).hasSizeGreaterThan(1).containsOnly(STORE_INTENT);
    assertThat(selectMessages(messages, LEADER)).containsOnly(INQUIRY, HAS_INTENT);
    venue.deliver(LEADER, CONFIRM);
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED, IN_DOUBT);
    venue.deliver(PEER, HAS_INTENT);
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED, IN_DOUBT, EXPIRED);
    assertThat(venue.liquidity.heldCount).isZero();
  }

  @Test
  void recoversTheIntentFromTheWitnessAfterLosingItsDisk() {
    venue.restart(new MemoryLog());
    venue.completeReplay(GROUP + 1);
    venue.participant.onMessage(LEADER, CONFIRM, venue.nowNs);
    assertThat(selectMessages(venue.pollAndSync(), PEER)).containsExactly(QUERY_INTENT);
    assertThat(deliverReport(HAS_INTENT)).containsExactly(HAS_INTENT);
  }

  @Test
  void leavesTheOutcomeToTheShardAfterARestart() {
    venue.requestVote(GROUP, 0);
    venue.restart(venue.log.crash());
    venue.completeReplay(GROUP + 1);
    List<ScriptedVenue.SentMessage> messages = venue.advanceMs(3000);
    assertThat(selectMessages(messages, PEER)).containsOnly(QUERY_INTENT);
    assertThat(selectMessages(messages, LEADER)).containsOnly(INQUIRY);
    assertThat(deliverReport(HAS_INTENT)).containsExactly(HAS_INTENT);
    assertThat(venue.deliver(LEADER, venue.createExecution(GROUP))).containsExactly(COMMITTED);
  }

  @Test
  void usesTheWitnessOfItsReserveAndAfterARestartThatOfTheShardsQuery() {
    Address substitute = Address.ofVenue(2);
    long sequence = GROUP + 1;
    venue.deliver(
        LEADER,
        new Reserve(
            0, sequence, venue.createOrder(sequence), 50, venue.nowNs, 49, List.of(0), 0, 2));
    List<ScriptedVenue.SentMessage> messages = venue.advanceMs(1000);
    assertThat(selectMessages(messages, substitute))
        .containsOnly(new IntentRequest(0, sequence, true));
    assertThat(selectMessages(messages, PEER)).doesNotContain(new IntentRequest(0, sequence, true));
    assertThat(venue.readLedger())
        .filteredOn(event -> event.sequence() == sequence)
        .extracting(LedgerEvent::witness)
        .containsOnly(2);

    venue.restart(new MemoryLog());
    venue.completeReplay(sequence + 1);

    venue.participant.onMessage(LEADER, new WitnessQuery(0, sequence, 2), venue.nowNs);
    assertThat(selectMessages(venue.pollAndSync(), substitute))
        .containsExactly(new IntentRequest(0, sequence, false));
    venue.participant.onMessage(substitute, new IntentReport(0, sequence, false), venue.nowNs);
    assertThat(selectMessages(venue.pollAndSync(), LEADER))
        .contains(new IntentReport(0, sequence, false, 2));
  }

  @Test
  void finishesALockFromLedgerFormat1() {
    MemoryLog log = new MemoryLog();
    for (String record : FORMAT_1_RECORDS) {
      byte[] bytes = HexFormat.of().parseHex(record);
      log.append(out -> out.writeRaw(bytes, 0, bytes.length));
    }
    log.flush();
    log.completeSync();
    venue.restart(log.crash());
    venue.completeReplay(GROUP + 1);
    assertThat(selectMessages(venue.advanceMs(200), PEER)).containsExactly(QUERY_INTENT);
    assertThat(deliverReport(NO_INTENT)).containsExactly(NO_INTENT);
    venue.deliver(LEADER, venue.createExecution(GROUP));
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED, IN_DOUBT, EXECUTED);
  }

  @Test
  void storesAnIntentUntilTheGroupIsClosed() {
    assertThat(venue.deliver(PEER, QUERY_INTENT)).containsExactly(NO_INTENT);
    assertThat(venue.deliver(PEER, STORE_INTENT)).containsExactly(HAS_INTENT);
    venue.sendLogon(0, 1_000, GROUP);
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      venue.restart(venue.log.crash());
      assertThat(venue.deliver(PEER, QUERY_INTENT)).containsExactly(HAS_INTENT);
    }
    venue.completeReplay(1_000);
    venue.sendLogon(0, 1_001);
    assertThat(venue.deliver(PEER, QUERY_INTENT)).containsExactly(NO_INTENT);
    assertThat(venue.readLedger()).isEmpty();
  }

  @Test
  void gainsAWitnessWhenItsClusterGetsASecondVenue() {
    venue.topology = createGrownTopology(1);
    venue.restart(new MemoryLog());
    venue.completeReplay(0);
    venue.requestVote(GROUP, 0);
    assertThat(selectMessages(venue.advanceMs(1000), PEER)).isEmpty();
    venue.participant.updateTopology(createGrownTopology(2));
    assertThat(selectMessages(venue.advanceMs(410), PEER)).containsOnly(STORE_INTENT);
    venue.deliver(PEER, HAS_INTENT);
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED, IN_DOUBT, EXPIRED);
  }

  @Test
  void tellsTheShardThatItsConfigHasNoWitness() {
    venue.topology = createGrownTopology(1);
    venue.restart(new MemoryLog());
    venue.completeReplay(GROUP + 1);
    assertThat(venue.deliver(LEADER, CONFIRM))
        .contains(new IntentReport(0, GROUP, false, Witnesses.NONE));
  }

  @Test
  void servesAsAnAddedWitnessOnlyOnceTheShardHasAnswered() {
    ScriptedVenue witness = new ScriptedVenue(1);
    witness.topology = createGrownTopology(2);
    witness.restart(new MemoryLog());
    assertThat(witness.deliver(Address.ofVenue(0), STORE_INTENT)).isEmpty();
    witness.completeReplay(0);
    witness.sendLogon(0, GROUP);
    witness.restart(witness.log.crash());
    assertThat(witness.deliver(Address.ofVenue(0), STORE_INTENT)).containsExactly(HAS_INTENT);
  }

  /** Returns a cluster that was created with one venue. */
  private static Topology createGrownTopology(int venueCount) {
    Catalog catalog = new Catalog(venueCount, 1000, 3000, new Catalog(1, 1000, 3000).manifest());
    return new Topology(
        venueCount, catalog, 1, List.of(), List.of(), ScriptedVenue.TOPOLOGY.shards());
  }

  /** Returns what the venue sends to the leader after {@code report} from its witness. */
  private List<Message> deliverReport(IntentReport report) {
    venue.participant.onMessage(PEER, report, venue.nowNs);
    return selectMessages(venue.pollAndSync(), LEADER);
  }
}
