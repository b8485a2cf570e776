package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.client.LeglockClient;
import io.leglock.operations.AdminClient;
import io.leglock.operations.ClusterHttpClient;
import io.leglock.operations.ClusterOperator;
import io.leglock.operations.ClusterSpec;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.fault.FaultRequest;
import io.leglock.server.ClusterClients;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;

/**
 * Runbook procedures on a loaded TLS cluster, as a real browser shows them. Screenshots go to
 * target/screenshots.
 */
class OperatorPageEndToEndTest {
  private static final List<String> NODES = List.of("C0", "C1", "C2");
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
        browser.waitForText("#stages", "\nbegin log [\\d,.]+ ms C\\d ");
        browser.waitForText("#health", "Healthy");
        browser.saveScreenshot("operator-healthy");
        CliCluster operator = new CliCluster(root);
        checkMetrics(cluster);
        checkSlowVenue(browser, cluster, operator);
        checkSlowNode(browser, cluster.getAdminClient());
        checkKillSwitch(browser, operator);
        checkFullDisk(browser, cluster.getAdminClient());
        checkOverdueLock(browser, cluster, operator, load);
        checkRenewal(cluster, operator, load);
        // The venue's history has survived its restart.
        browser.waitForText("#health", "Healthy");
        assertThat(operator.fetchStatus().at("/diagnosis/overdueLocks/0/state").asText())
            .isIn("EXECUTED", "EXPIRED");
        checkUnreachableProcesses(browser, cluster);
        load.awaitCommits();
        checkQuorumLoss(browser, cluster);
        checkStoppedShard(browser, cluster);
        load.awaitCommits();
        load.stopWorkers();
        load.assertOutcomesUnchanged(1);
        assertThat(operator.runCommand("cluster history"))
            .containsPattern(
                "initial config\n-\t\\S+Z\tadmin\tkill switch for A0007: on\n-\t.*A0007: off$");
      }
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
        ClusterClients.connectClient(
            cluster.getDirectory(), cluster.getConfig(), cluster.getAdminToken())) {
      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () -> client.submit(unfillable).join().outcome() == null ? "no outcome" : null);
      Group dated = unfillable.withTradeDate(LocalDate.of(2027, 3, 3));
      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () -> client.submit(dated).join().outcome() == null ? "no outcome" : null);
      Group netPriced =
          Group.of(
                  "A0007",
                  "net",
                  List.of(new Leg(0, 3, Side.BUY, 1, 15_000), new Leg(1, 3, Side.SELL, 1, 1)))
              .withMaxNetCost(new BigDecimal("500"));
      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () -> client.submit(netPriced).join().outcome() == null ? "no outcome" : null);
    }
    browser.typeText("[name=account]", "A0007");
    browser.typeText("[name=id]", "net\n");
    browser.waitForText("#lookup-result", "Net cost -?[\\d.]+\nNet limit 500");
    browser.typeText("[name=id]", "x".repeat(65) + "\n");
    browser.waitForText("#lookup-result", "id has 65 characters");
    browser.typeText("[name=id]", MARKUP_ID + "\n");
    browser.waitForText("#lookup-result", "(?s)ABORTED A0007 \\Q" + MARKUP_ID + "\\E.*150\\.00");
    assertThat(browser.driver.findElements(By.tagName("img"))).isEmpty();
    // A date field takes keys in the browser's locale, so the day equals the month.
    browser.driver.findElement(By.name("tradeDate")).sendKeys("03032027");
    browser.typeText("[name=id]", MARKUP_ID + "\n");
    browser.waitForText("#lookup-result", "ABORTED A0007 \\Q" + MARKUP_ID + "\\E of 2027-03-03");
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

  /**
   * Every metric has HELP text, and those in the shipped rules and dashboard exist without a fault.
   */
  private static void checkMetrics(LocalCluster cluster) throws IOException {
    ClusterConfig config = cluster.getConfig();
    ClusterHttpClient http = createHttpClient(cluster);
    StringBuilder text = new StringBuilder();
    for (String name : List.of("C0", "C1", "C2", "V00")) {
      text.append(
          new String(http.sendQuery(config.getProcess(name), "/metrics"), StandardCharsets.UTF_8));
    }
    String metrics = text.toString();
    assertThat(findNames("(?<=# TYPE )\\w+", metrics))
        .allMatch(name -> metrics.contains("# HELP " + name + " "), "in metric-help.properties");
    for (String file : List.of("prometheus-rules.yaml", "grafana-dashboard.json")) {
      assertThat(findNames("(?m)^leglock_\\w+", metrics))
          .containsAll(
              findNames(
                  "leglock_\\w+", Files.readString(Path.of("../../distribution/deploy", file))));
    }
  }

  private static List<String> findNames(String regex, String text) {
    return Pattern.compile(regex)
        .matcher(text)
        .results()
        .map(match -> match.group())
        .distinct()
        .toList();
  }

  private static ClusterHttpClient createHttpClient(LocalCluster cluster) {
    return new ClusterHttpClient(
        cluster.getDirectory(), cluster.getConfig(), cluster::getAdminToken);
  }

  private static void checkSlowVenue(
      HeadlessBrowser browser, LocalCluster cluster, CliCluster operator) throws IOException {
    cluster.getAdminClient().injectFault("V01", FaultRequest.delayFsync(3_000));
    browser.waitForText("#alerts", "Only \\d% of .* Worst venue: V01");
    browser.waitForText("#venues", "^V01\n");
    browser.waitForText("#alerts", "failed most of their groups.*V01");
    browser.waitForText("#problem-venues", "^V01\nfailing");
    browser.waitForText("#alerts", "Slow in the last 10 s: the disk of V01, ");
    browser.waitForText("#delays", "Mean\nV01 slow disk [\\d,.]+ ms");
    assertThat(operator.runStatus())
        .contains("Worst venue: V01", "the disk of V01", "is not healthy");
    browser.saveScreenshot("operator-slow-venue");
    cluster.getAdminClient().injectFault("V01", FaultRequest.delayFsync(0));
  }

  private static void checkSlowNode(HeadlessBrowser browser, AdminClient admin) throws IOException {
    admin.injectFault("C1", FaultRequest.delayFsync(1_500));
    browser.waitForText("#alerts", "Slow in the last 10 s: .*the disk of C1, ");
    browser.waitForText("#delays", "\nC1 slow disk ");
    browser.saveScreenshot("operator-slow-node");
    admin.injectFault("C1", FaultRequest.delayFsync(0));
  }

  private static void checkKillSwitch(HeadlessBrowser browser, CliCluster operator)
      throws IOException {
    operator.runCommand("kill-switch on --account A0007");
    browser.waitForText("#halted-accounts", "A0007 admin .*\\d:\\d\\d");
    browser.saveScreenshot("operator-kill-switch");
    assertThat(operator.runStatus()).contains("Halted accounts: A0007");
    operator.runCommand("kill-switch off --account A0007");
  }

  private static void checkFullDisk(HeadlessBrowser browser, AdminClient admin) throws IOException {
    for (String node : NODES) {
      admin.injectFault(node, FaultRequest.fillDisk(true));
    }
    browser.waitForText("#reasons", "refused DISK_FULL");
    for (String node : NODES) {
      admin.injectFault(node, FaultRequest.fillDisk(false));
    }
  }

  private static void checkOverdueLock(
      HeadlessBrowser browser, LocalCluster cluster, CliCluster operator, BackgroundLoad load)
      throws IOException, InterruptedException {
    isolateVenueWithOpenLock(cluster, load);
    String nextStep = "Restore the network between V00 and shard \\d+, or reconnect V00 to V01";
    browser.waitForText("#alerts", "overdue locks: V00");
    browser.waitForText("#locks", "V00 [1-9]\\d* [1-9]\\d* [\\d,]+ ms");
    browser.waitForText("#overdue-locks", "V00 A\\d+ group-\\d+ .* IN_DOUBT " + nextStep);
    browser.driver.executeScript("document.querySelector('#overdue-locks button').click()");
    browser.waitForText("#lookup-result", "(COMMITTED|ABORTED|PENDING) A\\d+ group-");
    assertThat(operator.runStatus())
        .containsPattern("account A\\d+, group \"group-\\d+\".*" + nextStep);
    ClusterDirectory publicDirectory =
        new ClusterDirectory(cluster.getDirectory().root().resolve("public"));
    Files.copy(
        cluster.getDirectory().getAuthorityFiles().venueCaFile(),
        Files.createDirectory(publicDirectory.root()).resolve("venue-ca.pem"));
    assertThat(
            new ClusterHttpClient(publicDirectory, cluster.getConfig(), () -> "")
                .sendQuery(cluster.getConfig().getProcess("V00"), "/v1/node"))
        .asString(StandardCharsets.UTF_8)
        .contains("\"overdueLocks\":[]");
    browser.saveScreenshot("operator-overdue-lock");
    cluster.getAdminClient().injectFault("V00", FaultRequest.blockLinks(List.of(), List.of()));
    browser.waitForText("#overdue-locks", "(?s)^(?!.*IN_DOUBT).*(EXECUTED|EXPIRED) None");
  }

  /** The load's client keeps the old CA certificate throughout. */
  private static void checkRenewal(LocalCluster cluster, CliCluster operator, BackgroundLoad load)
      throws IOException {
    Map<String, Double> before = cluster.getAdminClient().fetchMetrics("C1");
    operator.runCommand("cluster renew");
    new ClusterOperator(cluster.getDirectory(), CliCluster.TIMEOUT, progress -> {})
        .restartProcesses(cluster, List.of("C1", "V00"));
    load.awaitCommits();
    Map<String, Double> after = new AdminClient(cluster.getDirectory()).fetchMetrics("C1");
    for (String label : List.of("process", "ca", "venue-ca")) {
      String series = "leglock_certificate_expiry_timestamp_seconds{certificate=\"" + label + "\"}";
      assertThat(after.get(series)).isGreaterThan(before.get(series));
    }
  }

  private static void checkUnreachableProcesses(HeadlessBrowser browser, LocalCluster cluster) {
    cluster.killAll(List.of("C1", "V00"));
    browser.waitForText("#alerts", "C1, V00");
    browser.waitForText("#overdue-locks", "V00 A\\d+ group-");
    cluster.pause("C0");
    browser.waitForText("#other-nodes", "too: C2 C1 \\(was unreachable\\)");
    cluster.resume("C0");
    cluster.startAll();
  }

  /** A majority of the replicas and a venue crash at once, with groups in flight. */
  private static void checkQuorumLoss(HeadlessBrowser browser, LocalCluster cluster)
      throws IOException {
    cluster.killAll(List.of("C1", "C2", "V01"));
    browser.waitForText("#alerts", "(?s)no reachable leader.*C1, C2, V01");
    browser.waitForText("#coordinators", "C0 leads 0");
    String group = Files.readString(Path.of("../../examples/group.json"));
    ClusterHttpClient http = createHttpClient(cluster);
    for (int attempt = 0; attempt < 5; attempt++) {
      assertThatThrownBy(
              () -> http.sendCommand(cluster.getConfig().getProcess("C0"), "/v1/groups", group))
          .hasMessageContaining("NO_QUORUM");
    }
    browser.waitForText("#reasons", "refused NO_QUORUM [\\d.]+ 5");
    browser.driver.executeScript("document.querySelector('#overdue-locks button').click()");
    browser.waitForText("#lookup-result", "its shard has no quorum");
    browser.saveScreenshot("operator-quorum-loss");
    cluster.pause("C0");
    browser.waitForText("#health", "No response");
    browser.waitForText("#other-nodes", "too: C1 \\(was unreachable\\) C2 \\(was unreachable\\)");
    WebElement link = browser.driver.findElement(By.cssSelector("#other-nodes a"));
    browser.driver.executeScript("arguments[0].focus()", link);
    browser.saveScreenshot("operator-paused-node");
    cluster.killAll(List.of("C0", "V00"));
    browser.waitForText("#health", "Disconnected");
    assertThat(browser.driver.switchTo().activeElement()).isEqualTo(link);
  }

  /** The nodes start without their data, as with unmounted disks, and then get it back. */
  private static void checkStoppedShard(HeadlessBrowser browser, LocalCluster cluster)
      throws IOException {
    Path root = cluster.getDirectory().root();
    for (String node : NODES) {
      Files.move(cluster.getDataDirectory(node), root.resolve(node));
    }
    cluster.getConfig().listProcesses().forEach(process -> cluster.start(process.name()));
    browser.waitForText("#alerts", "Shard 0 is stopped \\(BEHIND_VENUE\\)");
    browser.saveScreenshot("operator-stopped-shard");
    cluster.killAll(NODES);
    for (String node : NODES) {
      IoUtil.delete(cluster.getDataDirectory(node).toFile(), false);
      Files.move(root.resolve(node), cluster.getDataDirectory(node));
    }
    cluster.startAll();
  }
}
