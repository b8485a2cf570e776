package io.leglock.checker;

import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.CreditBound;
import io.leglock.checker.model.Fault;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.Names;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.Rule;
import io.leglock.checker.model.TtlGrants;
import io.leglock.checker.model.VenueEvent;
import io.leglock.checker.partition.AuditInput;
import io.leglock.checker.partition.Resources;
import io.leglock.checker.result.AuditResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Builds the records of one group: a buy at V00 and a sell at V01, in a shard on C0 to C2. Times
 * are in milliseconds from {@link #ORIGIN_MICROS}.
 */
public final class RunBuilder {
  public static final long ORIGIN_MICROS = 1_800_000_000_000_000L;
  static final int NEVER_MS = Integer.MAX_VALUE;
  static final GroupKey KEY = new GroupKey(7, "basket-1");
  static final List<OrderLeg> LEGS =
      List.of(new OrderLeg(0, 0, 1, true, 10, 10_025), new OrderLeg(1, 1, 2, false, 10, 9_975));
  static final List<OrderLeg> OTHER_LEGS =
      List.of(LEGS.get(0), new OrderLeg(1, 1, 2, false, 99, 9_975));
  static final List<LegFill> FILLS = List.of(new LegFill(0, 10, 10_025), new LegFill(1, 10, 9_975));

  final List<Request> requests = new ArrayList<>();
  final List<VenueEvent> events = new ArrayList<>();
  final List<Fault> faults = new ArrayList<>();
  final List<CreditBound> creditBounds = new ArrayList<>();
  private List<String> replicas = List.of("C0", "C1", "C2");
  boolean hasWitnesses = true;
  private int toleranceMs;
  private TtlGrants ttlGrants = TtlGrants.NONE;
  private long decidedMicros = Request.NO_TIME;
  private int followedAccount = Request.NO_ACCOUNT;

  static long toMicros(int atMs) {
    return atMs == NEVER_MS ? Fault.NEVER : ORIGIN_MICROS + atMs * 1000L;
  }

  RunBuilder setToleranceMs(int newToleranceMs) {
    toleranceMs = newToleranceMs;
    return this;
  }

  /** Sets the decision time of later requests and stream events. */
  RunBuilder setDecidedMs(int atMs) {
    decidedMicros = toMicros(atMs);
    return this;
  }

  RunBuilder setTtlGrants(TtlGrants newTtlGrants) {
    ttlGrants = newTtlGrants;
    return this;
  }

  /** Adds a lock, and configures {@code venue} to grant {@code ttlMs}. */
  RunBuilder addLock(int venue, int atMs, int ttlMs) {
    if (ttlMs != VenueEvent.CLUSTER_TTL) {
      ttlGrants = new TtlGrants(Map.of(venue, ttlMs), 0);
    }
    List<OrderLeg> legs = List.of(LEGS.get(venue).withoutLimit());
    events.add(
        new VenueEvent(
            KEY, VenueEvent.Type.RESERVED, venue, 0, 1, legs, List.of(), toMicros(atMs), 0, ttlMs));
    return this;
  }

  RunBuilder setReplicas(String names) {
    replicas = splitNames(names);
    return this;
  }

  RunBuilder addSubmit(int sentMs, Request.Result result) {
    return addRequest(0, LEGS, sentMs, result);
  }

  RunBuilder addStatus(int client, int sentMs, Request.Result result) {
    return addRequest(client, List.of(), sentMs, result);
  }

  /** Adds a request that is answered 30 ms after it is sent. */
  RunBuilder addRequest(int client, List<OrderLeg> legs, int sentMs, Request.Result result) {
    return addRequest(client, legs, sentMs, result, /* lookedUp= */ false);
  }

  RunBuilder addRequest(
      int client, List<OrderLeg> legs, int sentMs, Request.Result result, boolean lookedUp) {
    requests.add(
        new Request(
            KEY,
            legs.isEmpty() ? Request.Kind.STATUS : Request.Kind.SUBMIT,
            client,
            0,
            0,
            legs,
            toMicros(sentMs),
            toMicros(sentMs),
            toMicros(sentMs + 30),
            result,
            "",
            result == Request.Result.COMMITTED ? FILLS : List.of(),
            lookedUp,
            followedAccount,
            decidedMicros));
    return this;
  }

  /** Sets the account that the clients of later requests and stream events follow. */
  RunBuilder followAccount(int account) {
    followedAccount = account;
    return this;
  }

  RunBuilder addStreamEvent(int client, int atMs, Request.Result result) {
    return addStreamEvent(
        client, atMs, result, LEGS, result == Request.Result.COMMITTED ? FILLS : List.of());
  }

  RunBuilder addStreamEvent(
      int client, int atMs, Request.Result result, List<OrderLeg> legs, List<LegFill> fills) {
    long micros = toMicros(atMs);
    requests.add(
        new Request(
            KEY,
            Request.Kind.STREAM,
            client,
            -1,
            0,
            legs,
            micros,
            micros,
            micros,
            result,
            "",
            fills,
            false,
            followedAccount,
            decidedMicros));
    return this;
  }

  RunBuilder addEvent(int venue, VenueEvent.Type type, int atMs) {
    return addEvent(
        LEGS.get(venue),
        type,
        atMs,
        type == VenueEvent.Type.EXECUTED ? List.of(FILLS.get(venue)) : List.of());
  }

  RunBuilder addEvent(OrderLeg leg, VenueEvent.Type type, int atMs, List<LegFill> fills) {
    events.add(
        new VenueEvent(
            KEY, type, leg.venue(), 0, 1, List.of(leg.withoutLimit()), fills, toMicros(atMs)));
    return this;
  }

  /** Moves the events of {@code venue} so far to its first replaced disk. */
  RunBuilder replaceDisk(int venue, int startMs, int endMs) {
    events.replaceAll(
        event ->
            event.venue() == venue
                ? new VenueEvent(
                    KEY,
                    event.type(),
                    venue,
                    0,
                    1,
                    event.legs(),
                    event.fills(),
                    event.hostMicros(),
                    1,
                    event.ttlMs())
                : event);
    return addFault(Fault.Kind.DISK_LOSS, Names.formatVenue(venue), startMs, endMs);
  }

  RunBuilder addEvents(VenueEvent.Type type, int atMs) {
    return addEvent(0, type, atMs).addEvent(1, type, atMs);
  }

  RunBuilder addFault(Fault.Kind kind, String targets, int startMs, int endMs) {
    return addFault(kind, targets, "", startMs, endMs);
  }

  RunBuilder addFault(Fault.Kind kind, String targets, String peers, int startMs, int endMs) {
    faults.add(
        new Fault(
            kind,
            splitNames(targets),
            splitNames(peers),
            false,
            toMicros(startMs),
            toMicros(startMs),
            toMicros(endMs),
            toMicros(endMs),
            ""));
    return this;
  }

  AuditResult runAudit() {
    AuditSettings settings =
        new AuditSettings(
            50,
            ttlGrants,
            toleranceMs,
            AuditSettings.DEFAULT_MAX_RESTART_MS,
            ORIGIN_MICROS,
            toMicros(60_000),
            List.of(replicas),
            List.of(),
            faults,
            hasWitnesses,
            0,
            creditBounds);
    AuditInput input =
        partitioner -> {
          requests.forEach(partitioner::addRequest);
          events.forEach(partitioner::addEvent);
        };
    try {
      return Checker.audit(List.of(input), settings, Resources.createDefault(Path.of("target")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Set<Rule> findBrokenRules() {
    return runAudit().violations().countsByRule().keySet();
  }

  private static List<String> splitNames(String names) {
    return names.isEmpty() ? List.of() : List.of(names.split(" "));
  }
}
