package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.LeglockClient;
import io.leglock.operations.AdminClient;
import io.leglock.operations.ClusterSpec;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.fault.FaultRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

/** The operator page of a TLS cluster, in a real browser. Screenshots go to target/screenshots. */
class OperatorPageEndToEndTest {
  private static final String MARKUP_ID = "<img src=x onerror=alert(1)> &amp;";

  @Test
  @Timeout(600)
  void showsTradingAndFaults(@TempDir Path root) throws Exception {
    ClusterSpec spec =
        new ClusterSpec().setVenueCount(2).setLockTtlMs(2_000).setTls(true).setFaultControl(true);
    try (HeadlessBrowser browser = new HeadlessBrowser();
        LocalCluster cluster = LocalCluster.create(root, spec)) {
      cluster.startAll();
      ClusterConfig config = cluster.getConfig();
      browser.driver.get(config.getHttpUrl(config.getProcess("C0")) + "/");
      checkSignIn(browser, cluster.getAdminToken());
      checkGroupLookup(browser, cluster);
      try (BackgroundLoad load = new BackgroundLoad(cluster.getDirectory())) {
        load.awaitCommits();
        browser.waitForText("#totals", "(?s)groups/s\n[1-9].*p99\n[\\d,.]+ ms");
        browser.waitForText("#venues", "V01\n[\\d.]+%\n[1-9][\\d,]* messages/s");
        browser.waitForText("#health", "Healthy");
        browser.saveScreenshot("operator-healthy");
        isolateVenueWithOpenLock(cluster, load);
      }
      checkFaults(browser, cluster);
    }
  }

  private static void checkSignIn(HeadlessBrowser browser, String token) throws IOException {
    browser.typeText("#token", "wrong\n");
    browser.waitForText("#sign-in-error", "token is unknown");
    assertThat(browser.driver.findElement(By.id("dashboard")).isDisplayed()).isFalse();
    browser.saveScreenshot("operator-sign-in");
    browser.typeText("#token", token + "\n");
    browser.waitForText("#shards", "\n0 C\\d C0C1C2");
  }

  private static void checkGroupLookup(HeadlessBrowser browser, LocalCluster cluster) {
    Group unfillable =
        Group.of(
            "A0007",
            MARKUP_ID,
            List.of(new Leg(0, 1, Side.BUY, 10, 10_025), new Leg(1, 2, Side.SELL, 10, 15_000)));
    try (LeglockClient client =
        cluster.getDirectory().connectClient(cluster.getConfig(), cluster.getAdminToken())) {
      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () -> client.submit(unfillable).join().outcome() == null ? "no outcome" : null);
    }
    browser.typeText("[name=account]", "A0007");
    browser.typeText("[name=id]", "x".repeat(65) + "\n");
    browser.waitForText("#lookup-result", "id has 65 characters");
    browser.typeText("[name=id]", MARKUP_ID + "\n");
    browser.waitForText("#lookup-result", "(?s)ABORTED A0007 \\Q" + MARKUP_ID + "\\E.*150\\.00");
    assertThat(browser.driver.findElements(By.tagName("img"))).isEmpty();
    browser.waitForText("#reasons", "aborted [A-Z_]+");
  }

  private static void isolateVenueWithOpenLock(LocalCluster cluster, BackgroundLoad load)
      throws IOException, InterruptedException {
    AdminClient admin = cluster.getAdminClient();
    List<String> peers = List.of("C0", "C1", "C2", "V01");
    do {
      admin.injectFault("V00", FaultRequest.blockLinks(List.of(), List.of()));
      load.awaitCommits();
      admin.injectFault("V00", FaultRequest.blockLinks(peers, peers));
      // Messages that are already in the venue's delay line can still close its locks.
      Thread.sleep(1_000);
    } while (admin.fetchMetrics("V00").get("leglock_locks_open") == 0);
  }

  private static void checkFaults(HeadlessBrowser browser, LocalCluster cluster)
      throws IOException {
    cluster.killAll(List.of("C1", "C2", "V01"));
    browser.waitForText("#alerts", "(?s)no reachable leader.*overdue locks: V00.*C1, C2, V01");
    browser.waitForText("#locks", "V00 [1-9]\\d* [1-9]\\d* [\\d,]+ ms");
    browser.saveScreenshot("operator-faults");
    cluster.kill("C0");
    browser.waitForText("#health", "Disconnected");
  }
}
