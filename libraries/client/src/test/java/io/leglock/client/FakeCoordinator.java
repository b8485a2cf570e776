package io.leglock.client;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.HaltReply;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.StatusQuery;
import io.leglock.protocol.message.client.StatusReply;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.transport.ActorHost;
import io.leglock.transport.HostSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;

/**
 * A one-node cluster on loopback. A group's ID selects its result: {@code error-CODE} is rejected,
 * {@code abort} aborts, {@link #HELD_ID} stays pending, and any other commits at its limits.
 */
public final class FakeCoordinator implements Actor, AutoCloseable {
  public static final String TOKEN = "token";
  public static final long HALT_ID = 5;
  static final String HELD_ID = "hold";
  private static final int SHARD_COUNT = 3;
  private static final int FEED_PAGE_SIZE = 4;

  public final List<HaltRequest> haltRequests = new CopyOnWriteArrayList<>();
  public final Map<Integer, ErrorCode> haltErrorsByShard = new ConcurrentHashMap<>();
  public final List<Integer> unhaltedShards = new CopyOnWriteArrayList<>();

  /** If not null, the replies name this account's halt instead of that of the request. */
  public volatile Integer haltedAccount;

  public final Map<GroupId, Group> groups = new ConcurrentHashMap<>();
  public final Map<GroupId, OrderDetails> detailsById = new ConcurrentHashMap<>();
  public final Semaphore submissions = new Semaphore(0);
  public final Topology topology;

  /** The IDs that were submitted before their start deadline. The others commit too. */
  public final Set<String> timelyIds = ConcurrentHashMap.newKeySet();

  /** If not null, a final ID gets its stored outcome or CONFLICT, by comparison under these. */
  public volatile Markets resubmissionMarkets;

  /** Rejects every request, as for the gateway of a drained node. */
  public volatile boolean isTokenRevoked;

  /** A benchmark clears this, so that memory use is constant. */
  volatile boolean storesGroups = true;

  private final Map<GroupId, FinalGroup> finalGroups = new LinkedHashMap<>();
  private final List<Runnable> heldSubmissions = new ArrayList<>();
  private final ActorHost host;

  public FakeCoordinator() {
    this(new Catalog(4, 10, 10));
  }

  public FakeCoordinator(Catalog catalog) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket socket = new ServerSocket(0, 1, loopback)) {
      topology =
          new Topology(
              1,
              catalog,
              1,
              List.of(new Endpoint(loopback.getHostAddress(), socket.getLocalPort())),
              List.of(),
              Collections.nCopies(SHARD_COUNT, new ShardPlacement(List.of(0), List.of(0))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    host =
        new ActorHost(
            HostSettings.forNode("test-cluster", Address.ofCoordinator(0, 0), topology),
            new Metrics(),
            failure -> {
              throw new AssertionError(failure);
            });
    host.start(nowNs -> this);
  }

  public void finishHeldGroups() {
    host.execute(() -> heldSubmissions.forEach(Runnable::run));
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    if (isTokenRevoked) {
      long requestId = ((ClientRequest) message).requestId();
      host.send(
          sender, new Rejection(requestId, ErrorCode.UNAUTHENTICATED, "the token is unknown"));
    } else if (message.toRecord() instanceof Submit submit) {
      onSubmit(sender, submit);
      submissions.release();
    } else {
      host.send(sender, createReply((ClientRequest) message, nowNs));
    }
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {}

  @Override
  public long poll(long nowNs) {
    return NO_DEADLINE;
  }

  @Override
  public void close() {
    host.close();
  }

  private ClientReply createReply(ClientRequest request, long nowNs) {
    long requestId = request.requestId();
    if (request instanceof Hello hello) {
      return hello.token().equals(TOKEN)
          ? new Welcome(requestId, nowNs, topology)
          : new Rejection(requestId, ErrorCode.UNAUTHENTICATED, "the token is unknown");
    }
    if (request instanceof FeedQuery query) {
      List<FinalGroup> archive =
          finalGroups.values().stream()
              .filter(entry -> entry.group().id().computeShard(SHARD_COUNT) == query.shard())
              .toList();
      int end = Math.min(archive.size(), (int) query.position() + FEED_PAGE_SIZE);
      return new FeedPage(
          requestId, end, end == archive.size(), archive.subList((int) query.position(), end));
    }
    if (request instanceof HaltRequest halt) {
      if (haltErrorsByShard.containsKey(halt.shard())) {
        return new Rejection(requestId, haltErrorsByShard.get(halt.shard()), "scripted");
      }
      haltRequests.add(halt);
      int account = haltedAccount == null ? halt.halt().account() : haltedAccount;
      return new HaltReply(
          requestId,
          unhaltedShards.contains(halt.shard()) ? List.of() : List.of(new Halt(account, HALT_ID)),
          halt.action() == HaltRequest.Action.READ_HISTORY
              ? List.of(new HaltChange(account, true, "risk", 1_000))
              : List.of(),
          HALT_ID);
    }
    if (request instanceof StatusQuery query && groups.containsKey(query.id())) {
      FinalGroup finalGroup = finalGroups.get(query.id());
      return new StatusReply(
          requestId,
          groups.get(query.id()),
          finalGroup == null ? null : finalGroup.outcome(),
          detailsById.getOrDefault(query.id(), OrderDetails.NONE));
    }
    return new Rejection(requestId, ErrorCode.NOT_FOUND, "no such group");
  }

  private void onSubmit(Address sender, Submit submit) {
    GroupId id = submit.group().id();
    if (id.text().startsWith("error-")) {
      ErrorCode code = ErrorCode.valueOf(id.text().substring("error-".length()));
      host.send(sender, new Rejection(submit.requestId(), code, "scripted", code.isRefusal()));
      return;
    }
    FinalGroup stored = finalGroups.get(id);
    if (resubmissionMarkets != null && stored != null) {
      host.send(
          sender,
          resubmissionMarkets.haveSameTerms(stored.group(), submit.group())
              ? new SubmitReply(submit.requestId(), stored.outcome())
              : new Rejection(submit.requestId(), ErrorCode.CONFLICT, "other terms"));
      return;
    }
    if (storesGroups) {
      groups.put(id, submit.group());
      detailsById.putIfAbsent(id, submit.submitter().details());
      if (submit.startDeadlineNs() > ActorHost.getNowNs()) {
        timelyIds.add(id.text());
      }
    }
    if (id.text().equals(HELD_ID)) {
      heldSubmissions.add(() -> finishGroup(sender, submit));
    } else {
      finishGroup(sender, submit);
    }
  }

  private void finishGroup(Address sender, Submit submit) {
    Group group = submit.group();
    List<Fill> fills = new ArrayList<>();
    for (Leg leg : group.legs()) {
      Units units =
          resubmissionMarkets == null ? Units.NUMBERED : resubmissionMarkets.getUnits(leg);
      fills.add(new Fill(fills.size(), leg.quantity(), leg.limitTicks(), units));
    }
    Outcome outcome =
        group.id().text().equals("abort")
            ? Outcome.ofAbort(new AbortReason(AbortCode.NO_LIQUIDITY, 1, 3))
            : Outcome.ofCommit(fills);
    if (resubmissionMarkets != null) {
      outcome = outcome.withProvenance(new Provenance(1, submit.submitter()));
    }
    if (storesGroups) {
      finalGroups.putIfAbsent(group.id(), new FinalGroup(finalGroups.size(), group, outcome));
    }
    host.send(sender, new SubmitReply(submit.requestId(), outcome));
  }
}
