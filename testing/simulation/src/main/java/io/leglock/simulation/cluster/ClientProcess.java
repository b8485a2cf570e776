package io.leglock.simulation.cluster;

import io.leglock.client.ClientActor;
import io.leglock.client.ClientSettings;
import io.leglock.client.FeedStreams;
import io.leglock.client.GroupResult;
import io.leglock.client.ResultCallback;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.Hello;
import io.leglock.simulation.invariant.ClientInvariants;
import io.leglock.simulation.runtime.EventLoop;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.simulation.runtime.SeededRandom;
import io.leglock.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A production {@link ClientActor}, each of whose results is checked. It never crashes. */
final class ClientProcess extends SimulatedProcess {
  private final Address address;
  private final ClientInvariants invariants;
  private final ClientActor actor;
  private final Network link;
  private final @Nullable StreamReader streamReader;
  private boolean isRevoked;
  private int submitCount;

  ClientProcess(Cluster cluster, int index, String token) {
    super(cluster.getContext(), "client-" + index);
    address = Address.ofClient(index);
    invariants = cluster.getClientInvariants();
    SeededRandom random = context.random();
    ClientSettings settings =
        ClientSettings.of(token)
            .withResultTimeout(Duration.ofMillis(random.nextLogUniform(300, 2_000)))
            .withRetryBackoff(Duration.ofMillis(random.nextLogUniform(10, 50)));
    List<Address> seeds = List.of(GatewayProcess.toAddress(GatewayProcess.toEndpoint(0)));
    link = cluster.getNetwork().createLink(address, GatewayProcess::toAddress);
    actor =
        new ClientActor(
            seeds,
            settings,
            link,
            topology -> {},
            new Random(random.nextLong()),
            context.metrics());
    FeedStreams streams = new FeedStreams(link, this::wakeLoops);
    actor.setGatewayListener(streams);
    streamReader = random.nextBoolean(0.4) ? new StreamReader(cluster, streams) : null;
  }

  Optional<String> findMissingOutcome() {
    return streamReader == null ? Optional.empty() : streamReader.findMissingOutcome();
  }

  /** From now on, no request of this client may start a group or learn of one. */
  void markRevoked() {
    isRevoked = true;
    if (streamReader != null) {
      streamReader.markRevoked();
    }
  }

  void submitGroup(Group group, long startTimeoutNs, Consumer<GroupResult> resultConsumer) {
    // No two submissions share a tag, so an outcome's tag identifies the one that began its group.
    String tag = ++submitCount % 2 == 0 ? "" : this + "/" + submitCount;
    Consumer<GroupResult> check =
        isRevoked
            ? invariants.startRevokedSubmit(group, startTimeoutNs)
            : invariants.startSubmit(address.index(), group, tag, startTimeoutNs);
    ResultCallback callback = toCallback(check.andThen(resultConsumer));
    submitTask(0, nowNs -> actor.submit(group, tag, startTimeoutNs, callback, nowNs));
  }

  void readStatus(GroupId id, int node, Consumer<GroupResult> resultConsumer) {
    Consumer<GroupResult> check =
        isRevoked
            ? invariants.startRevokedRead(address.index(), id)
            : invariants.startStatusRead(address.index(), id);
    ResultCallback callback = toCallback(check.andThen(resultConsumer));
    submitTask(0, nowNs -> actor.queryStatus(id, node, callback, nowNs));
  }

  /** Passes {@code statusConsumer} the shard's trade dates, or none if the request fails. */
  @SuppressWarnings("FutureReturnValueIgnored") // The stage only schedules an event.
  void changeTradeDate(
      int shard, TradeDateChange change, Consumer<List<TradeDateStatus>> statusConsumer) {
    submitTask(
        0,
        nowNs ->
            actor
                .changeTradeDate(shard, change, nowNs)
                .exceptionally(failure -> List.of())
                .thenAccept(
                    statuses ->
                        context
                            .scheduler()
                            .scheduleAfter(0, () -> statusConsumer.accept(statuses))));
  }

  /** Sends one attempt to {@code replica}, as an admin. The actor ignores the replies. */
  void sendHalt(Address replica, int shard, int account) {
    HaltRequest halt =
        new HaltRequest(Long.MAX_VALUE, shard, HaltRequest.Action.ON, new Halt(account, 0), 0, "");
    submitTask(
        0, nowNs -> link.send(replica, new Hello(0, ClusterShape.ADMIN_TOKEN, Long.MAX_VALUE)));
    context
        .scheduler()
        .scheduleAfter(
            Scheduler.MILLISECOND_NS, () -> submitTask(0, nowNs -> link.send(replica, halt)));
  }

  @Override
  protected List<EventLoop> createLoops() {
    return List.of(new EventLoop(this, address, actor, () -> null));
  }

  @Override
  protected void crashDisk(boolean isPowerLoss) {
    throw new UnsupportedOperationException(this + " cannot crash");
  }

  private ResultCallback toCallback(Consumer<GroupResult> resultConsumer) {
    return (result, nowNs) -> {
      context.trace().printLine(() -> this + " reports " + result);
      context.metrics().countEvent("result_" + result.status().name().toLowerCase(Locale.ROOT));
      resultConsumer.accept(result);
    };
  }
}
