package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LedgerReader;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Prices;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.storage.log.MemoryLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LedgerTest extends GroupScript {
  @Test
  void exportsEveryFieldThatWasWritten() {
    VenueOrder order =
        new VenueOrder(
            new GroupId(7, "basket-1"),
            List.of(
                new IndexedLeg(0, new Leg(3, 999, Side.BUY, Leg.MAX_QUANTITY, Prices.MAX_TICKS)),
                new IndexedLeg(5, new Leg(3, 0, Side.SELL, 10, 9_975))));
    List<Fill> fills =
        List.of(new Fill(0, Leg.MAX_QUANTITY, 1), new Fill(5, 4, 9_999), new Fill(5, 6, 9_975));
    List<Integer> venues = List.of(300, 3);
    long sequence = 1L << 40;
    AtomicLong hostMicros = new AtomicLong(2000);
    MemoryLog log = new MemoryLog();
    LedgerWriter writer = new LedgerWriter(3, log, hostMicros::get, () -> 500);
    writer.appendCheckpoint(() -> {});
    writer.recordTime(1);
    writer.appendTerms(EntryType.RESERVED, 700, sequence, new LockTerms(order, fills, venues));
    hostMicros.set(1000);
    writer.recordTime(ScriptedVenue.NS_PER_MS);
    writer.appendKey(EntryType.EXECUTED, 700, sequence);
    writer.flush();
    log.completeSync();

    List<LedgerEvent> events = new ArrayList<>();
    log.crash().readSegment(0, new LedgerReader(events::add)::readRecord);
    assertThat(events)
        .containsExactly(
            new LedgerEvent(LockEvent.RESERVED, 3, 700, sequence, order, fills, venues, 500, 2000),
            new LedgerEvent(LockEvent.EXECUTED, 3, 700, sequence, order, fills, venues, 500, 1000));
  }

  @Test
  void defersCheckpointsUntilAWatermarkFollowsALongReplay() {
    long boundarySequence = 50_000_000;
    venue.settings = new ParticipantSettings(1, 1);
    venue.restart(new MemoryLog());
    Execution[] executions = new Execution[5000];
    Arrays.setAll(executions, index -> venue.createExecution(index * 10_000L));
    venue.completeReplay(boundarySequence, executions);
    venue.requestVote(boundarySequence, 0, 1);
    assertThat(venue.log.listSegments()).hasSize(1);
    venue.sendLogon(0, boundarySequence);
    assertThat(venue.log.listSegments()).hasSize(2);
  }

  @Test
  void admitsNoMoreFillsThanACheckpointHolds() {
    venue.settings = new ParticipantSettings(1_000, Long.MAX_VALUE);
    venue.restart(new MemoryLog());
    venue.completeReplay(0);
    List<IndexedLeg> legs = new ArrayList<>();
    List<Fill> fills = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      legs.add(new IndexedLeg(index, new Leg(0, 1, Side.BUY, Leg.MAX_QUANTITY, Prices.MAX_TICKS)));
      fills.addAll(Collections.nCopies(10_000, new Fill(index, Leg.MAX_QUANTITY / 10_000, 1)));
    }
    venue.liquidity.fillEditor = unused -> fills;
    int groupCount = 400;
    for (int sequence = 0; sequence < groupCount; sequence++) {
      VenueOrder order = new VenueOrder(venue.createOrder(sequence).id(), legs);
      venue.deliver(LEADER, new Reserve(0, sequence, order, 50, 0, 49, List.of(0, 1)));
    }
    int lockCount = venue.liquidity.heldCount;

    venue.restart(venue.log.crash());
    venue.completeReplay(groupCount);

    assertThat(venue.liquidity.heldCount).isEqualTo(lockCount).isGreaterThan(100);
    assertThat(venue.requestVote(groupCount, 0, 1)).isEqualTo(AbortCode.VENUE_REFUSED);
    venue.deliver(LEADER, new Release(0, 0));
    assertThat(venue.requestVote(groupCount + 1, 0, 1)).isNull();
  }

  /** A checkpoint is one record, which cannot hold the verdicts of 350 million groups. */
  @Test
  void resumesALongReplayWithoutRewritingItsVerdicts() {
    long boundarySequence = 50_000_000;
    venue.restart(new MemoryLog());
    Execution[] executions = new Execution[5000];
    Arrays.setAll(executions, index -> venue.createExecution(index * 10_000L));
    venue.deliver(LEADER, venue.createPage(1, 2, boundarySequence, executions));
    long segmentBytes = venue.log.getSegmentBytes();

    venue.restart(venue.log.crash());
    venue.restart(venue.log.crash());
    assertThat(venue.log.getSegmentBytes() - segmentBytes).isLessThan(1_000);
    venue.completeReplay(boundarySequence, executions);
    assertThat(venue.readLedger()).hasSameSizeAs(executions);
  }

  @Test
  void refusesTheLedgerOfAnotherVenue() {
    assertThatThrownBy(() -> new ScriptedVenue(1).restart(venue.log.crash()))
        .hasMessageContaining("ledger belongs to venue V00: expected V01");
  }

  @Property(tries = 20, seed = "1")
  void keepsEveryAnsweredOutcomeAcrossCheckpointsAndTornWrites(@ForAll long seed) {
    int groupCount = 120;
    int sequenceStep = 101;
    Random random = new Random(seed);
    ScriptedVenue crashingVenue = new ScriptedVenue(0);
    crashingVenue.settings = new ParticipantSettings(1000, 64);
    List<Resolved> outcomes = new ArrayList<>();
    for (long sequence = 0; outcomes.size() < groupCount; sequence += sequenceStep) {
      crashingVenue.requestVote(sequence, 0, 1);
      Message decision =
          random.nextBoolean() ? crashingVenue.createExecution(sequence) : new Release(0, sequence);
      if (random.nextInt(4) == 0) {
        crashingVenue.participant.onMessage(LEADER, decision, crashingVenue.nowNs);
        crashingVenue.pollWithoutSync();
        crashingVenue.restart(crashingVenue.log.crash(random));
        crashingVenue.completeReplay(sequence + 1);
      }
      outcomes.add((Resolved) crashingVenue.deliver(LEADER, decision).get(0));
    }
    long watermark = random.nextInt(groupCount * sequenceStep);
    crashingVenue.sendLogon(0, watermark);
    crashingVenue.restart(crashingVenue.log.crash());

    for (Resolved outcome : outcomes) {
      long sequence = outcome.sequence();
      assertThat(crashingVenue.deliver(PEER, new Prepare(0, sequence, PEER_BALLOT)))
          .containsExactly(sequence < watermark ? new Forgotten(0, sequence) : outcome);
    }
    assertThat(crashingVenue.readLedger())
        .extracting(LedgerEvent::event)
        .filteredOn(event -> event != LockEvent.IN_DOUBT)
        .hasSize(2 * groupCount);
    assertThat(crashingVenue.log.listSegments()).hasSizeGreaterThan(10);
  }
}
