package io.leglock.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.harness.scenario.ScenarioReader;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class TargetSelectorTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final TargetSelector selector =
      new TargetSelector(
          ScenarioReader.readBuiltIn("peak.yaml", Map.of("cluster.venueCount", "3")), random);
  private final List<TargetSelector.HostState> states =
      List.of(
          new TargetSelector.HostState(Set.of(), Map.of("C0", 1)),
          new TargetSelector.HostState(Set.of("V01"), Map.of("C2", 2)));

  @Test
  void selectsTheNodeThatLeadsMostShards() {
    assertThat(selector.resolveTargets(List.of("busiest_leader", "hot_venue"), states, random))
        .containsExactly("C2", "V00");
  }

  @Test
  void drawsDistinctProcessesThatHaveNoOtherFault() {

    for (int attempt = 0; attempt < 20; attempt++) {
      List<String> names =
          selector.resolveTargets(List.of("random_venue", "random_venue"), states, random);
      assertThat(names).containsExactlyInAnyOrder("V00", "V02");
    }
  }

  @Test
  void selectsNoDestroyedNode() {
    selector.markDestroyed(List.of("C1"));

    assertThat(selector.resolveTargets(List.of("all_coordinators"), states, random))
        .containsExactly("C0", "C2");
  }

  @Test
  void grantsOverlappingClaimsInTheOrderOfArrival() throws InterruptedException {
    List<String> grantedClaims = new CopyOnWriteArrayList<>();
    selector.claimTargets(List.of("C0"));
    Thread first = startClaim(List.of("C0", "C1"), () -> grantedClaims.add("first"));
    Thread second = startClaim(List.of("C1"), () -> grantedClaims.add("second"));

    selector.releaseTargets(List.of("C0"));
    first.join();
    second.join();

    assertThat(grantedClaims).containsExactly("first", "second");
  }

  /** Returns once the claim waits, or has been granted and released. */
  private Thread startClaim(List<String> names, Runnable onGrant) {
    Thread thread =
        new Thread(
            () -> {
              try {
                selector.claimTargets(names);
                onGrant.run();
                selector.releaseTargets(names);
              } catch (InterruptedException e) {
                throw new IllegalStateException(e);
              }
            });
    thread.start();
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    return thread;
  }

  @Test
  void partitionsFromAllOthersByDefault() {
    assertThat(selector.resolvePeers(List.of(), List.of("C1", "V00"), states, random))
        .containsExactly("C0", "C2", "V01", "V02", "clients");
  }

  @Test
  void selectsGatewaysOnlyIfTheClusterHasSome() {
    TargetSelector withGateways =
        new TargetSelector(
            ScenarioReader.readBuiltIn("peak.yaml", Map.of("cluster.gatewayCount", "2")), random);
    List<String> targets = List.of("random_gateway", "random_gateway");

    assertThat(withGateways.resolveTargets(targets, states, random))
        .containsExactlyInAnyOrder("G0", "G1");
    assertThat(selector.resolveTargets(targets, states, random)).isEmpty();
  }
}
