package io.leglock.harness.load;

import io.leglock.client.ClientActor;
import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Group;
import io.leglock.transport.ActorHost;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Asks again about groups, so that the history can show an outcome that changed or was lost (P2),
 * or a status that went back to pending (P4).
 */
final class OutcomeProber {
  private static final long STEP_DELAY_NS = 10_000_000;
  private static final long TOPOLOGY_REFRESH_INTERVAL_NS = 250_000_000;
  private static final int OLD_SAMPLE_SIZE = 1_024;
  private static final int MAX_QUEUED_COUNT = 2_000_000;
  private static final int MAX_OPEN_FINAL_READS = 256;

  /** The requests of one probe. The first two usually find the group pending. */
  private static final List<Step> PROBE_STEPS =
      List.of(Step.READ, Step.RESUBMIT, Step.READ, Step.READ, Step.RESUBMIT, Step.READ);

  private enum Step {
    READ,
    RESUBMIT
  }

  private record Probe(Group group, int stepIndex, boolean old, long dueNs) {}

  /** A status read that is repeated until the group has an outcome or is not found. */
  private record FinalRead(Group group, int node, long dueNs) {}

  private final ClientPool clients;
  private final SplittableRandom random;
  private final Queue<Probe> probes = new ArrayDeque<>();
  private final Queue<FinalRead> finalReads = new ArrayDeque<>();
  private final List<Group> oldSample = new ArrayList<>();
  private Topology topology;
  private long nextRefreshNs;
  private long probedCount;
  private int openFinalReadCount;
  private boolean finishing;

  OutcomeProber(ClientPool clients, Topology topology, SplittableRandom random) {
    this.clients = clients;
    this.topology = topology;
    this.random = random;
  }

  /** Probes {@code group}, which was just submitted, and one old group. */
  void startProbe(Group group, long nowNs) {
    probes.add(new Probe(group, 0, false, nowNs + STEP_DELAY_NS));
    if (!oldSample.isEmpty()) {
      Group old = oldSample.get(random.nextInt(oldSample.size()));
      probes.add(
          new Probe(old, PROBE_STEPS.lastIndexOf(Step.RESUBMIT), true, nowNs + STEP_DELAY_NS));
    }
  }

  /** Past the queue's limit a group stays unknown, and the ledgers alone are checked for it. */
  void addUnknownGroup(Group group) {
    if (finalReads.size() < MAX_QUEUED_COUNT) {
      finalReads.add(new FinalRead(group, ClientActor.ANY_NODE, 0));
    }
  }

  /** Starts to read the old sample on every replica that is not on one of {@code deadNodes}. */
  void beginFinalReads(Set<Integer> deadNodes) {
    finishing = true;
    for (Group group : oldSample) {
      listReplicas(group).stream()
          .filter(node -> !deadNodes.contains(node))
          .forEach(node -> finalReads.add(new FinalRead(group, node, 0)));
    }
  }

  boolean isFinished() {
    return finishing && probes.isEmpty() && finalReads.isEmpty();
  }

  void sendDueRequests(long nowNs) {
    if (nowNs >= nextRefreshNs) {
      // An operator may move replicas while the load runs.
      nextRefreshNs = nowNs + TOPOLOGY_REFRESH_INTERVAL_NS;
      var unused = clients.getTopology().thenAccept(current -> topology = current);
    }
    while (!probes.isEmpty() && probes.element().dueNs() <= nowNs) {
      sendStep(probes.remove(), nowNs);
    }
    while (getFinalReadDeadlineNs() <= nowNs) {
      sendFinalRead(finalReads.remove(), nowNs);
    }
  }

  long getDeadlineNs() {
    return Math.min(
        probes.isEmpty() ? Actor.NO_DEADLINE : probes.element().dueNs(), getFinalReadDeadlineNs());
  }

  private long getFinalReadDeadlineNs() {
    return openFinalReadCount < MAX_OPEN_FINAL_READS && !finalReads.isEmpty()
        ? finalReads.element().dueNs()
        : Actor.NO_DEADLINE;
  }

  private void sendStep(Probe probe, long nowNs) {
    RecordingClient client = clients.selectClient(probe.group());
    Consumer<GroupResult> callback = result -> onStepResult(probe, result, ActorHost.getNowNs());
    if (PROBE_STEPS.get(probe.stepIndex()) == Step.RESUBMIT) {
      client.resubmitGroup(probe.group(), callback, nowNs);
    } else {
      List<Integer> nodes = listReplicas(probe.group());
      client.queryStatus(probe.group(), nodes.get(random.nextInt(nodes.size())), callback, nowNs);
    }
  }

  /** A probe ends unless the group is known to exist, so that it never starts a refused group. */
  private void onStepResult(Probe probe, GroupResult result, long nowNs) {
    if (result.outcome() == null && result.status() != GroupStatus.PENDING) {
      return;
    }
    if (probe.stepIndex() + 1 < PROBE_STEPS.size()) {
      probes.add(
          new Probe(probe.group(), probe.stepIndex() + 1, probe.old(), nowNs + STEP_DELAY_NS));
    } else if (!probe.old()) {
      sampleGroup(probe.group());
    }
  }

  /** Reservoir sampling keeps the sample uniform over the whole run. */
  private void sampleGroup(Group group) {
    long index = random.nextLong(++probedCount);
    if (oldSample.size() < OLD_SAMPLE_SIZE) {
      oldSample.add(group);
    } else if (index < OLD_SAMPLE_SIZE) {
      oldSample.set((int) index, group);
    }
  }

  private void sendFinalRead(FinalRead read, long nowNs) {
    openFinalReadCount++;
    RecordingClient client = clients.selectClient(read.group());
    client.queryStatus(
        read.group(),
        read.node(),
        result -> {
          openFinalReadCount--;
          if (result.outcome() == null && result.status() != GroupStatus.NOT_FOUND) {
            finalReads.add(
                new FinalRead(read.group(), read.node(), ActorHost.getNowNs() + STEP_DELAY_NS));
          } else if (result.outcome() != null && read.node() == ClientActor.ANY_NODE) {
            client.expectStreamEvent();
          }
        },
        nowNs);
  }

  private List<Integer> listReplicas(Group group) {
    return topology.shards().get(group.id().computeShard(topology.shards().size())).nodes();
  }
}
