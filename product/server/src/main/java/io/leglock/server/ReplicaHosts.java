package io.leglock.server;

import io.leglock.consensus.ResumeResult;
import io.leglock.consensus.Resumption;
import io.leglock.consensus.raft.RaftReplicaHost;
import io.leglock.protocol.group.NameFormat;
import io.leglock.runtime.config.YamlFiles;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes a clean stop and an operator's resumption to all Raft replicas of a node. */
final class ReplicaHosts {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaHosts.class);
  private static final long STOP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long STOP_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long RESUME_TIMEOUT_SECONDS = 5;

  /** {@code groupNamer} names a Raft group by its shard index. */
  private record Host(Executor thread, RaftReplicaHost replicas, IntFunction<String> groupNamer) {
    <T> CompletableFuture<T> submitCall(Function<RaftReplicaHost, T> call) {
      return CompletableFuture.supplyAsync(() -> call.apply(replicas), thread);
    }
  }

  private final List<Host> hosts = new ArrayList<>();

  void addHost(Executor thread, RaftReplicaHost replicas, IntFunction<String> groupNamer) {
    hosts.add(new Host(thread, replicas, groupNamer));
  }

  /** Returns once peers hold the stop record of each replica, or after a timeout. */
  void stopReplicas() {
    long deadlineNs = System.nanoTime() + STOP_TIMEOUT_NS;
    hosts.forEach(host -> host.thread().execute(host.replicas()::beginStop));
    for (Host host : hosts) {
      while (System.nanoTime() < deadlineNs
          && !host.submitCall(RaftReplicaHost::isStopComplete)
              .completeOnTimeout(false, deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)
              .join()) {
        LockSupport.parkNanos(STOP_POLL_INTERVAL_NS);
      }
    }
  }

  /** Serves a {@link ResumeRequest} of the token {@code tokenName}, and logs it. */
  byte[] resumeReplicas(String tokenName, byte[] body) {
    ResumeRequest request = YamlFiles.parseBytes("the request", body, ResumeRequest.class);
    Set<Integer> deadNodes =
        request.deadNodes().stream().map(NameFormat.COORDINATOR::parse).collect(Collectors.toSet());
    LOG.warn(
        "token \"{}\" asks to resume without {}, with acceptsLostLog {} and confirmsExit {}",
        tokenName,
        request.deadNodes(),
        request.acceptsLostLog(),
        request.confirmsExit());
    Resumption resumption =
        new Resumption(deadNodes, request.acceptsLostLog(), request.confirmsExit());
    ResumeRequest.Reply reply = new ResumeRequest.Reply(new ArrayList<>(), new LinkedHashMap<>());
    for (Host host : hosts) {
      host.submitCall(replicas -> replicas.resumeWithout(resumption))
          .orTimeout(RESUME_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join()
          .forEach((shard, result) -> addResult(reply, host.groupNamer().apply(shard), result));
    }
    LOG.warn("the request to resume without {} gave {}", request.deadNodes(), reply);
    return reply.toJson();
  }

  private static void addResult(ResumeRequest.Reply reply, String group, ResumeResult result) {
    switch (result) {
      case RESUMED -> reply.resumed().add(group);
      case NOT_WAITING -> {}
      case WAITS_FOR_OTHER_NODES ->
          reply
              .refusals()
              .put(
                  group,
                  "it also waits for a node that was not named; see `leglock cluster status`");
      case NO_MAJORITY ->
          reply
              .refusals()
              .put(
                  group,
                  "the running nodes are no majority of its voters, or none has a log; start another node");
      case LOG_LOST ->
          reply
              .refusals()
              .put(
                  group,
                  "its log is empty or was damaged, so outcomes that only this node and a dead one had are lost; if no dead node can return, add --accept-lost-log");
      case STOP_RECORD_HELD ->
          reply
              .refusals()
              .put(
                  group,
                  "only the named nodes hold the record of its last stop, and one that is merely partitioned could later lose outcomes with it; reconnect them, or power them off and add --confirm-exit");
    }
  }
}
