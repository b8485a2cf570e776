package io.leglock.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.FeedBatch;
import io.leglock.client.FeedListener;
import io.leglock.client.GroupResult;
import io.leglock.client.LeglockClient;
import io.leglock.client.RequestFailedException;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.server.ClusterClients;
import java.io.BufferedReader;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Streams of real processes, while their gateway and a shard's leader die. */
class StreamEndToEndTest {
  private static final int GROUPS_PER_PHASE = 20;
  private static final List<Leg> LEGS =
      List.of(
          Leg.of("V00", "S0001", Side.BUY, 1, new BigDecimal("100.25")),
          Leg.of("V01", "S0002", Side.SELL, 1, new BigDecimal("99.75")));

  private final List<String> expectedIds = new ArrayList<>();

  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES)
  void deliversEachOutcomeOnceAcrossFailovers(@TempDir Path root) throws Exception {
    try (CliCluster cluster = new CliCluster(root.resolve("host"))) {
      cluster.runCommand(
          "cluster up --nodes 3 --shards 3 --lanes 1 --gateways 1 " + CliCluster.SIZE_OPTIONS);
      String token = cluster.runCommand("token create desk --accounts A0007").strip();
      Process follower =
          CliProcess.createBuilder(
                  List.of("feed", "--follow", "--dir", cluster.directory.root().toString()))
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      try (LeglockClient admin = connectClient(cluster, cluster.directory.readAdminToken());
          LeglockClient trader = connectClient(cluster, token)) {
        submitGroups(admin);
        Collector collector = new Collector();
        var unused = trader.subscribeFeed(LeglockClient.FIRST_CURSOR, collector);
        submitGroups(admin);
        List<String> ids = new ArrayList<>();
        collector.takeIds(ids, expectedIds.size());

        for (String process : List.of("G0", "C0")) {
          cluster.killProcesses(process);
          submitGroups(admin);
          collector.takeIds(ids, expectedIds.size());
        }
        assertThat(ids).containsExactlyInAnyOrderElementsOf(expectedIds);
        assertThat(readFollowedIds(follower.inputReader(UTF_8)))
            .containsExactlyInAnyOrderElementsOf(expectedIds);

        cluster.runCommand("token revoke desk");
        submitGroups(admin);
        assertThat(collector.failure.get().getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
        assertThat(collector.ids).isEmpty();
      } finally {
        follower.destroyForcibly();
      }
    }
  }

  private static LeglockClient connectClient(CliCluster cluster, String token) {
    return ClusterClients.connectClient(cluster.directory, cluster.directory.readConfig(), token);
  }

  /** Gives each ID an outcome in the followed account and in another. */
  private void submitGroups(LeglockClient client) throws InterruptedException {
    for (int count = 0; count < GROUPS_PER_PHASE; count++) {
      String id = "group-" + expectedIds.size();
      expectedIds.add(id);
      for (String account : List.of("A0007", "A0008")) {
        Group group = Group.of(account, id, LEGS);
        GroupResult result = client.submit(group).join();
        while (result.outcome() == null) {
          System.err.println("repeating " + result);
          Thread.sleep(100);
          result = client.submit(group).join();
        }
      }
    }
  }

  private List<String> readFollowedIds(BufferedReader lines) throws Exception {
    List<String> ids = new ArrayList<>();
    while (ids.size() < expectedIds.size()) {
      var outcome = CliCluster.JSON.readTree(lines.readLine());
      if (outcome.get("account").asText().equals("A0007")) {
        ids.add(outcome.get("id").asText());
      }
    }
    return ids;
  }

  private static final class Collector implements FeedListener {
    final BlockingQueue<String> ids = new LinkedBlockingQueue<>();
    final CompletableFuture<RequestFailedException> failure = new CompletableFuture<>();

    @Override
    public void onBatch(FeedBatch batch) {
      batch.groups().forEach(outcome -> ids.add(outcome.group().id().text()));
    }

    @Override
    public void onFailure(RequestFailedException cause) {
      failure.complete(cause);
    }

    void takeIds(List<String> takenIds, int totalCount) throws InterruptedException {
      while (takenIds.size() < totalCount) {
        String id = ids.poll(CliCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertThat(id).as("the next ID, with the failure %s", failure).isNotNull();
        takenIds.add(id);
      }
    }
  }
}
