package io.leglock.participant;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LedgerReader;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.WireDelivery;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.PeerHeartbeat;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.VenueTiming;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.log.MemoryLog;
import io.leglock.storage.log.SegmentRewriter;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** One participant whose messages, time and disk a test controls. Its cluster has one shard. */
final class ScriptedVenue {
  static final int TTL_MS = 50;
  static final int LEASE_MS = 49;
  static final long NS_PER_MS = 1_000_000;
  static final long CLOCK_OFFSET_MICROS = -5_000_000;
  static final Address LEADER = Address.ofCoordinator(0, 0);
  static final List<Integer> NODES = List.of(0, 1, 2);
  static final Topology TOPOLOGY =
      new Topology(
          1,
          new Catalog(40, 1000, 3000),
          1,
          List.of(),
          List.of(),
          List.of(new ShardPlacement(NODES, NODES)));

  record SentMessage(Address receiver, Message message) {}

  final int index;
  final Metrics metrics = new Metrics();
  ParticipantSettings settings = ParticipantSettings.DEFAULT;
  LocalDate tradeDate;
  boolean allowsBackfill;
  int ttlMs = TTL_MS;
  Topology topology = TOPOLOGY;
  MemoryLog log;
  List<Integer> droppedEpochDays = List.of();
  CountingLiquidity liquidity;
  Participant participant;
  ReplayRequest lastReplayRequest;
  long nowNs = NS_PER_MS;
  private final List<SentMessage> sentMessages = new ArrayList<>();
  private final WireDelivery wireDelivery = new WireDelivery();
  private long deadlineNs;

  /** Starts a venue on an empty disk, and completes its replay. */
  ScriptedVenue(int index) {
    this.index = index;
    restart(new MemoryLog());
    completeReplay(0);
  }

  VenueOrder createOrder(long sequence) {
    GroupId id = new GroupId(2999, new UUID(sequence, -1).toString()).withTradeDate(tradeDate);
    return new VenueOrder(
        id, List.of(new IndexedLeg(1, new Leg(index, 999, Side.BUY, 10, 10_025))));
  }

  Reserve createReserve(long sequence, Integer... venues) {
    return new Reserve(0, sequence, createOrder(sequence), ttlMs, nowNs, LEASE_MS, List.of(venues));
  }

  Execution createExecution(long sequence) {
    VenueOrder order = createOrder(sequence);
    return new Execution(0, sequence, order, CountingLiquidity.createFills(order));
  }

  /** Sends RESERVE, and returns the code of a no vote or null for a yes vote. */
  AbortCode requestVote(long sequence, Integer... venues) {
    Vote vote = (Vote) deliver(LEADER, createReserve(sequence, venues)).get(0);
    return vote.refusal() == null ? null : vote.refusal().code();
  }

  void sendLogon(long epoch, long watermark, Long... unsettledSequences) {
    deliver(
        LEADER,
        new Logon(0, 1, epoch, watermark, List.of(unsettledSequences), List.of(), NODES, 0));
  }

  void restart(MemoryLog newLog) {
    log = newLog;
    liquidity = new CountingLiquidity();
    liquidity.allowsBackfill = allowsBackfill;
    participant =
        new Participant(
            index,
            topology,
            settings,
            liquidity,
            this::recordMessage,
            log,
            new Random(index),
            metrics,
            () -> nowNs / 1000,
            () -> nowNs / 1000 + CLOCK_OFFSET_MICROS,
            nowNs += NS_PER_MS);
    pollAndSync();
  }

  void completeReplay(long boundarySequence, Execution... executions) {
    deliver(LEADER, createPage(0, 0, boundarySequence, executions));
  }

  ReplayPage createPage(
      long nextPosition, long endPosition, long boundarySequence, Execution... executions) {
    return new ReplayPage(
        0,
        lastReplayRequest.incarnation(),
        lastReplayRequest.position(),
        nextPosition,
        endPosition,
        boundarySequence,
        0,
        List.of(executions),
        droppedEpochDays);
  }

  /** Delivers {@code message}, and returns what the venue then sends to {@code sender}. */
  List<Message> deliver(Address sender, Message message) {
    wireDelivery.deliverMessage(participant, sender, message, nowNs);
    return selectMessages(pollAndSync(), sender);
  }

  /** Advances time, polling only at the deadlines that the participant returns. */
  List<SentMessage> advanceMs(long durationMs) {
    List<SentMessage> messages = new ArrayList<>();
    long endNs = nowNs + durationMs * NS_PER_MS;
    while (deadlineNs <= endNs) {
      nowNs = Math.max(nowNs, deadlineNs);
      messages.addAll(pollAndSync());
    }
    nowNs = endNs;
    return messages;
  }

  List<SentMessage> pollAndSync() {
    participant.poll(nowNs);
    log.completeSync();
    return pollWithoutSync();
  }

  List<SentMessage> pollWithoutSync() {
    deadlineNs = participant.poll(nowNs);
    List<SentMessage> messages = List.copyOf(sentMessages);
    sentMessages.clear();
    return messages;
  }

  static List<Message> selectMessages(List<SentMessage> messages, Address receiver) {
    return messages.stream()
        .filter(sent -> sent.receiver().equals(receiver))
        .map(SentMessage::message)
        .filter(message -> !(message instanceof PeerHeartbeat))
        .toList();
  }

  List<LedgerEvent> readLedger() {
    List<LedgerEvent> events = new ArrayList<>();
    MemoryLog disk = log.copy();
    for (long segment : disk.listSegments()) {
      disk.readSegment(segment, new LedgerReader(events::add)::readRecord);
    }
    return events;
  }

  /** Copies the durable segments to the files of {@code ledger}. */
  void storeLedger(StoredLedger ledger) throws IOException {
    MemoryLog disk = log.copy();
    for (long segment : disk.listSegments()) {
      SegmentRewriter file = new SegmentRewriter(ledger.directory(), ledger.getLabel(), segment);
      disk.readSegment(segment, record -> file.addRecord(record.readRemainingBytes()));
      file.replaceSegment();
    }
  }

  List<LockEvent> readEvents(long sequence) {
    return readLedger().stream()
        .filter(event -> event.sequence() == sequence)
        .map(LedgerEvent::event)
        .toList();
  }

  private void recordMessage(Address receiver, Message sent) {
    Message message = sent.toRecord();
    if (!(message instanceof VenueTiming)) {
      sentMessages.add(new SentMessage(receiver, message));
    }
    if (message instanceof ReplayRequest request) {
      lastReplayRequest = request;
    }
  }
}
