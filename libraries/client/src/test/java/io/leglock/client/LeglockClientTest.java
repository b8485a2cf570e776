package io.leglock.client;

import static io.leglock.client.ClientFixture.COMMIT;
import static io.leglock.client.ClientFixture.createGroup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LeglockClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final FakeCoordinator coordinator = new FakeCoordinator();

  @AfterEach
  void closeCoordinator() {
    coordinator.close();
  }

  @Test
  void manyThreadsSubmitThroughASmallWindow() throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(4);
    try (LeglockClient client = connectClient(FakeCoordinator.TOKEN + "\n", 64)) {
      List<CompletableFuture<GroupResult>> results =
          IntStream.range(0, 5_000)
              .mapToObj(
                  index ->
                      CompletableFuture.completedFuture(createGroup("basket-" + index))
                          .thenComposeAsync(group -> client.submit(group, TIMEOUT), threads))
              .toList();
      // An outcome without provenance is of release 0.1.0, and so of an earlier submission.
      for (int index = 0; index < results.size(); index++) {
        assertThat(results.get(index).get())
            .isEqualTo(GroupResult.ofKnownGroup(createGroup("basket-" + index), COMMIT, true));
      }
    } finally {
      threads.shutdown();
    }
  }

  @Test
  void aFullClientRefusesGroupsButSetsTheKillSwitch() throws Exception {
    try (LeglockClient client = connectClient(FakeCoordinator.TOKEN, 1)) {
      CompletableFuture<GroupResult> open =
          client.submit(createGroup(FakeCoordinator.HELD_ID), TIMEOUT);
      assertThat(client.trySubmit(createGroup("a"), TIMEOUT).get().errorCode())
          .isEqualTo(ErrorCode.OVERLOADED);
      assertThat(client.submit(createGroup("b"), Duration.ofMillis(20)).get().errorCode())
          .isEqualTo(ErrorCode.OVERLOADED);
      client.setHalted(LeglockClient.ALL_ACCOUNTS, true).get();
      assertThat(coordinator.haltRequests)
          .allMatch(
              halt ->
                  halt.action() == HaltRequest.Action.ON
                      && halt.halt().account() == LeglockClient.ALL_ACCOUNTS);
      // An attempt that times out is retried under the sequence number of its request.
      Map<Long, Integer> shardsBySequence = new HashMap<>();
      coordinator.haltRequests.forEach(
          halt -> shardsBySequence.put(Request.toSequence(halt.requestId()), halt.shard()));
      assertThat(shardsBySequence.values()).containsExactlyInAnyOrder(0, 1, 2);
      assertThat(open).isNotDone();
    }
  }

  @Test
  void eachHaltCallSendsOneCallIdToAllShards() throws Exception {
    try (LeglockClient client = connectClient(FakeCoordinator.TOKEN, 1)) {
      client.haltTrading(1).get();
      client.haltTrading(1).get();
      assertThat(coordinator.haltRequests.stream().map(on -> on.halt().haltId()).distinct())
          .hasSize(2)
          .allMatch(callId -> callId >= 1L << 62);
    }
  }

  @Test
  void liftByTimeSendsNoLiftByIdWhichCouldEndALaterHalt() {
    try (LeglockClient client = connectClient(FakeCoordinator.TOKEN, 1)) {
      client.setHalted(1, false).join();
      assertThat(coordinator.haltRequests)
          .extracting(HaltRequest::action)
          .containsOnly(HaltRequest.Action.OFF_BY_TIME);
    }
  }

  @Test
  void liftFailsIfItsIdBelongsToAnotherSwitch() {
    coordinator.haltedAccount = 7;
    try (LeglockClient client = connectClient(FakeCoordinator.TOKEN, 1)) {
      assertThat(client.liftHalt(new Halt(LeglockClient.ALL_ACCOUNTS, FakeCoordinator.HALT_ID)))
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withMessageContainingAll("CONFLICT", "another kill switch");
      assertThat(client.liftHalt(new Halt(1, FakeCoordinator.HALT_ID + 1))).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void keyOfALiftedHaltSendsNoOn() {
    coordinator.unhaltedShards.add(1);
    try (LeglockClient client = connectClient(FakeCoordinator.TOKEN, 1)) {
      assertThat(client.haltTradingOnBehalfOf("risk", 1, "key"))
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withMessageContaining("CONFLICT");
      assertThat(coordinator.haltRequests)
          .extracting(HaltRequest::action)
          .containsOnly(HaltRequest.Action.READ);
    }
  }

  @Test
  void keyKeepsItsCallIdWhenARotationRenamesTheToken() {
    try (LeglockClient client = connectClient(FakeCoordinator.TOKEN, 1)) {
      List<Long> callIds = new ArrayList<>();
      for (String tokenName : List.of("admin", "admin-retired-7", "risk")) {
        coordinator.haltRequests.clear();
        client.haltTradingOnBehalfOf(tokenName, 1, "key").join();
        callIds.add(coordinator.haltRequests.iterator().next().halt().haltId());
      }
      assertThat(callIds.get(0)).isEqualTo(callIds.get(1)).isNotEqualTo(callIds.get(2));
    }
  }

  @Test
  void closeLeavesASentGroupUnknownAndRefusesLaterOnes() throws Exception {
    LeglockClient client = connectClient(FakeCoordinator.TOKEN, 8);
    CompletableFuture<GroupResult> open =
        client.submit(createGroup(FakeCoordinator.HELD_ID), TIMEOUT);
    coordinator.submissions.acquire();
    client.close();
    client.close();
    assertThat(open.get().status()).isEqualTo(GroupStatus.UNKNOWN);
    assertThat(client.submit(createGroup("late")).get().status()).isEqualTo(GroupStatus.REFUSED);
  }

  @Test
  void anUnknownTokenFailsEveryKindOfRequest() throws Exception {
    try (LeglockClient client = connectClient("wrong", 8)) {
      assertThat(client.submit(createGroup("a"), TIMEOUT).get().errorCode())
          .isEqualTo(ErrorCode.UNAUTHENTICATED);
      assertThat(client.getStatus(createGroup("a").id()).get().status())
          .isEqualTo(GroupStatus.REJECTED);
      assertThatThrownBy(() -> client.getTopology().get())
          .hasRootCauseMessage("UNAUTHENTICATED: the token is unknown");
    }
  }

  @Test
  void invalidArgumentsAreNamed() throws Exception {
    try (LeglockClient client = connectClient(FakeCoordinator.TOKEN, 8)) {
      assertThat(client.submit(createGroup("a"), Duration.ofSeconds(-1)).get().detail())
          .startsWith("startTimeout PT-1S is outside");
      assertThat(client.getStatus(createGroup("a").id(), 5).get().detail())
          .isEqualTo("node 5 is outside 0 to 0");
      String validCursor = FeedCursor.formatPositions("test-cluster", new long[] {1, 2, 3});
      for (String cursor :
          List.of(
              "not base64!",
              validCursor.substring(0, 4) + "B" + validCursor.substring(5),
              FeedCursor.formatPositions("test-cluster", new long[2]))) {
        assertThatThrownBy(() -> client.readFeed(cursor).get())
            .hasMessageContaining("cursor \"" + cursor + "\" is not a feed cursor");
      }
    }
  }

  @Test
  void theFeedResumesOnAnotherClientWithNoGapOrDuplicate() throws Exception {
    List<Group> expectedGroups =
        IntStream.range(0, 30).mapToObj(index -> createGroup("basket-" + index)).toList();
    FeedBatch batch;
    try (LeglockClient client = connectClient(FakeCoordinator.TOKEN, 8)) {
      for (Group group : expectedGroups) {
        client.submit(group, TIMEOUT).get();
      }
      batch = client.readFeed(LeglockClient.FIRST_CURSOR).get();
    }
    assertThat(batch.atEnd()).isFalse();
    List<FinalGroup> groups = new ArrayList<>(batch.groups());
    try (LeglockClient client = connectClient(FakeCoordinator.TOKEN, 8)) {
      while (!batch.atEnd()) {
        batch = client.readFeed(batch.cursor()).get();
        groups.addAll(batch.groups());
      }
    }
    assertThat(groups)
        .extracting(FinalGroup::group)
        .containsExactlyInAnyOrderElementsOf(expectedGroups);
  }

  private LeglockClient connectClient(String token, int maxInFlight) {
    return LeglockClient.connect(
        coordinator.topology.coordinators(),
        ClientSettings.of(token).withMaxInFlight(maxInFlight).withResultTimeout(TIMEOUT),
        null);
  }
}
