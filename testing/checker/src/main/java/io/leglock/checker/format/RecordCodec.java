package io.leglock.checker.format;

import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.LedgerSize;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.RecordSink;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.VenueEvent;
import java.util.ArrayList;
import java.util.List;

/**
 * The binary form of a request, and of a run of one venue's events for one group. A record is a
 * key, a tag and a body. Records do not refer to each other, so they can be partitioned as bytes.
 */
public final class RecordCodec {
  private static final int NEW_LEGS_FLAG = 1;
  private static final int NEW_FILLS_FLAG = 2;
  private static final int SAME_FILLS_FLAG = 4;
  private static final int REPLACED_DISK_FLAG = 8;
  private static final int TTL_FLAG = 16;

  /** No group has this key, because an ID is printable. */
  private static final GroupKey LEDGER_SIZE_KEY = new GroupKey(0, "\0");

  private static final Request.Kind[] KINDS = Request.Kind.values();
  private static final Request.Result[] RESULTS = Request.Result.values();
  private static final VenueEvent.Type[] TYPES = VenueEvent.Type.values();

  private RecordCodec() {}

  public static void writeRequest(Request request, ByteWriter out) {
    RequestEncoder encoder = new RequestEncoder(out);
    encoder
        .writeKey(request.key())
        .writeTimes(request.scheduledMicros(), request.sentMicros(), request.answeredMicros())
        .writeHeader(
            request.kind(),
            request.client(),
            request.node(),
            request.shard(),
            request.legs().size());
    request.legs().forEach(encoder::writeLeg);
    encoder.writeResult(request.result(), request.reason(), request.fills().size());
    request.fills().forEach(encoder::writeFill);
    encoder.writeFlags(request.lookedUp(), request.followedAccount(), request.decidedMicros());
  }

  /** Writes {@code events}, which share their key, venue, shard and sequence number. */
  public static void writeEvents(List<VenueEvent> events, ByteWriter out) {
    VenueEvent first = events.get(0);
    KeyCodec.writeKey(first.key(), out);
    out.putVarint(first.venue() + 1L).putVarint(first.shard() + 1L).putVarint(first.sequence() + 1);
    long previousMicros = 0;
    List<OrderLeg> legs = List.of();
    List<LegFill> fills = List.of();
    for (VenueEvent event : events) {
      int flags = event.legs().equals(legs) ? 0 : NEW_LEGS_FLAG;
      flags |= event.replacedDisk() == 0 ? 0 : REPLACED_DISK_FLAG;
      flags |= event.ttlMs() == VenueEvent.CLUSTER_TTL ? 0 : TTL_FLAG;
      if (!event.fills().isEmpty()) {
        flags |= event.fills().equals(fills) ? SAME_FILLS_FLAG : NEW_FILLS_FLAG;
      }
      out.putEnum(event.type())
          .putVarint(flags)
          .putSignedVarint(event.hostMicros() - previousMicros);
      previousMicros = event.hostMicros();
      if ((flags & REPLACED_DISK_FLAG) != 0) {
        out.putVarint(event.replacedDisk());
      }
      if ((flags & TTL_FLAG) != 0) {
        out.putVarint(event.ttlMs());
      }
      if ((flags & NEW_LEGS_FLAG) != 0) {
        legs = event.legs();
        out.putVarint(legs.size());
        for (OrderLeg leg : legs) {
          LegCodec.writeRecordedLeg(leg, out);
        }
      }
      if ((flags & NEW_FILLS_FLAG) != 0) {
        fills = event.fills();
        LegCodec.writeFills(fills, out);
      }
    }
  }

  public static void writeLedgerSize(LedgerSize size, ByteWriter out) {
    KeyCodec.writeKey(LEDGER_SIZE_KEY, out);
    out.putVarint(size.venue() + 1L).putVarint(size.lineCount());
  }

  /** Decodes the record that fills {@code in}. */
  public static void readRecord(ByteReader in, RecordSink sink) {
    GroupKey key = KeyCodec.readKey(in);
    int tag = in.readInt();
    if (tag == RequestEncoder.REQUEST_TAG) {
      sink.addRequest(readRequest(key, in));
    } else if (key.equals(LEDGER_SIZE_KEY)) {
      sink.addLedgerSize(new LedgerSize(tag - 1, in.readVarint()));
    } else {
      readEvents(key, tag - 1, in, sink);
    }
  }

  /** Decodes a record that must be a request. */
  public static Request readRequest(ByteReader in) {
    GroupKey key = KeyCodec.readKey(in);
    if (in.readInt() != RequestEncoder.REQUEST_TAG) {
      throw new IllegalArgumentException("the record of " + key + " is not a request");
    }
    return readRequest(key, in);
  }

  private static Request readRequest(GroupKey key, ByteReader in) {
    long scheduledMicros = in.readVarint();
    long sentMicros = scheduledMicros + in.readSignedVarint();
    long answeredMicros = sentMicros + in.readSignedVarint();
    Request.Kind kind = in.readEnum(KINDS);
    int client = in.readInt();
    int node = in.readInt() - 1;
    int shard = in.readInt() - 1;
    List<OrderLeg> legs = readSubmittedLegs(in);
    Request.Result result = in.readEnum(RESULTS);
    String reason = in.readText();
    List<LegFill> fills = LegCodec.readFills(in);
    int flags = in.getRemaining() > 0 ? in.readInt() : 0;
    return new Request(
        key,
        kind,
        client,
        node,
        shard,
        legs,
        scheduledMicros,
        sentMicros,
        answeredMicros,
        result,
        reason,
        fills,
        (flags & RequestEncoder.LOOKED_UP_FLAG) != 0,
        (flags & RequestEncoder.FOLLOWED_ACCOUNT_FLAG) == 0 ? Request.NO_ACCOUNT : in.readInt(),
        (flags & RequestEncoder.DECISION_TIME_FLAG) == 0
            ? Request.NO_TIME
            : answeredMicros - in.readSignedVarint());
  }

  private static List<OrderLeg> readSubmittedLegs(ByteReader in) {
    int legCount = in.readCount();
    List<OrderLeg> legs = new ArrayList<>(legCount);
    for (int index = 0; index < legCount; index++) {
      legs.add(LegCodec.readSubmittedLeg(index, in));
    }
    return legs;
  }

  private static void readEvents(GroupKey key, int venue, ByteReader in, RecordSink sink) {
    int shard = in.readInt() - 1;
    long sequence = in.readVarint() - 1;
    long hostMicros = 0;
    List<OrderLeg> legs = List.of();
    List<LegFill> fills = List.of();
    while (in.getRemaining() > 0) {
      VenueEvent.Type type = in.readEnum(TYPES);
      int flags = in.readInt();
      hostMicros += in.readSignedVarint();
      int replacedDisk = (flags & REPLACED_DISK_FLAG) == 0 ? 0 : in.readInt();
      int ttlMs = (flags & TTL_FLAG) == 0 ? VenueEvent.CLUSTER_TTL : in.readInt();
      if ((flags & NEW_LEGS_FLAG) != 0) {
        int legCount = in.readCount();
        legs = new ArrayList<>(legCount);
        while (legs.size() < legCount) {
          legs.add(LegCodec.readRecordedLeg(venue, in));
        }
      }
      if ((flags & NEW_FILLS_FLAG) != 0) {
        fills = LegCodec.readFills(in);
      }
      boolean hasFills = (flags & (NEW_FILLS_FLAG | SAME_FILLS_FLAG)) != 0;
      sink.addEvent(
          new VenueEvent(
              key,
              type,
              venue,
              shard,
              sequence,
              legs,
              hasFills ? fills : List.of(),
              hostMicros,
              replacedDisk,
              ttlMs));
    }
  }
}
