package io.leglock.cli;

import static io.leglock.cli.OperatorFaults.choose;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.cli.OperatorModel.Control;
import io.leglock.cli.OperatorModel.ControlKind;
import io.leglock.cli.OperatorModel.ReportedGroup;
import io.leglock.operations.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Trades and changes the config, and records in the model what the cluster confirmed. */
final class OperatorTrading {
  static final List<String> TRADE_DATES = List.of("2027-01-04", "2027-01-05");

  private static final int VENUE_COUNT = OperatorCluster.VENUES.size();
  private static final String FILLABLE_PRICE = "101.00";
  private static final String UNFILLABLE_PRICE = "1.00";
  private static final String INITIAL_SYMBOL = "AA";
  private static final String INITIAL_ACCOUNT = "desk/first";

  /** These never trade, so that a kill switch hides no other control. */
  private static final List<String> HALTED_ACCOUNTS = List.of("desk/halt-a", "desk/halt-b");

  private final OperatorCluster cluster;
  private final OperatorModel model;
  private final Consumer<String> log;
  private final Path marketsFile;
  private final List<String> accounts = new ArrayList<>(List.of(INITIAL_ACCOUNT));
  private final List<String> symbols = new ArrayList<>(List.of(INITIAL_SYMBOL));

  OperatorTrading(OperatorCluster cluster, OperatorModel model, Consumer<String> log) {
    this.cluster = cluster;
    this.model = model;
    this.log = log;
    marketsFile = cluster.root.resolveSibling("markets.yaml");
  }

  /** Lists the names in a random order, which must not decide their indexes. */
  Path writeMarketsFile(Random random) throws IOException {
    List<String> allAccounts = new ArrayList<>(accounts);
    allAccounts.addAll(HALTED_ACCOUNTS);
    Collections.shuffle(allAccounts, random);
    StringBuilder text = new StringBuilder("accounts: " + allAccounts + "\nvenues:\n");
    for (int venue = 0; venue < VENUE_COUNT; venue++) {
      List<String> instruments = new ArrayList<>();
      for (String symbol : symbols) {
        instruments.add(
            "{symbol: " + symbol + ", tickSize: '0.01', currency: USD, referencePrice: '100'}");
      }
      Collections.shuffle(instruments, random);
      text.append("  - {name: X")
          .append(venue)
          .append(", instruments: ")
          .append(instruments)
          .append("}\n");
    }
    return Files.writeString(marketsFile, text);
  }

  /** The first group has the newest names. Each ID is used with several accounts and dates. */
  void submitGroups(Random random, int groupCount) {
    model.version++;
    for (int index = 0; index < groupCount; index++) {
      String account = index == 0 ? accounts.get(accounts.size() - 1) : choose(random, accounts);
      String symbol = index == 0 ? symbols.get(symbols.size() - 1) : choose(random, symbols);
      int dateIndex = (model.version + index) % (TRADE_DATES.size() + 1);
      ObjectNode request =
          OperatorModel.createRequest("g" + model.version + "-" + index / 3, account);
      if (dateIndex < TRADE_DATES.size()) {
        request.put("tradeDate", TRADE_DATES.get(dateIndex));
      }
      int venue = random.nextInt(VENUE_COUNT);
      boolean aborts = index == 3;
      OperatorModel.addLeg(request, venue, symbol, 1 + random.nextInt(9), FILLABLE_PRICE);
      OperatorModel.addLeg(
          request,
          (venue + 1) % VENUE_COUNT,
          choose(random, symbols),
          1 + random.nextInt(9),
          aborts ? UNFILLABLE_PRICE : FILLABLE_PRICE);
      CliCluster.Response response =
          cluster.cli.sendUntilAnswered(
              choose(random, cluster.listNodes()),
              cluster.cli.directory.readAdminToken(),
              "/v1/groups",
              request.deepCopy().put("timeoutMs", 10_000).toString());
      assertThat(response.statusCode()).as("%s: %s", request, response).isEqualTo(200);
      JsonNode outcome = response.body();
      String key = OperatorModel.formatKey(request);
      assertThat(OperatorModel.formatKey(outcome)).isEqualTo(key);
      for (String field : List.of("venue", "symbol", "limitPrice")) {
        assertThat(outcome.findValues(field)).isEqualTo(request.findValues(field));
      }
      log.accept(
          "  %s on %s: %s %s"
              .formatted(
                  key,
                  request.findValuesAsText("venue"),
                  outcome.get("status").asText(),
                  outcome.path("reasonCode").asText()));
      model.groupsByKey.put(key, new ReportedGroup(model.version, request, outcome));
    }
  }

  void changeConfig(Random random) throws IOException {
    ControlKind kind = choose(random, List.of(ControlKind.values()));
    List<Control> tokens =
        model.controls.stream().filter(control -> control.kind() == ControlKind.TOKEN).toList();
    String account = choose(random, accounts);
    String adminToken = cluster.cli.directory.readAdminToken();
    int version = ++model.version;
    switch (kind) {
      case MARKETS -> {
        accounts.add("desk/n" + version);
        symbols.add("N" + version);
        String command = "markets apply " + writeMarketsFile(random);
        cluster.runCommand(command);
        // The tick size is checked only for a known account and symbol.
        ObjectNode probe = createProbe("desk/n" + version, "N" + version, 1, "101.001");
        model.controls.add(new Control(version, kind, command, adminToken, probe, "tick size"));
      }
      case TOKEN -> createToken(account);
      case REVOCATION -> {
        Control token = tokens.isEmpty() ? createToken(account) : choose(random, tokens);
        model.controls.remove(token);
        String command = "token revoke t" + token.version();
        cluster.runCommand(command);
        ObjectNode probe = createProbe(INITIAL_ACCOUNT, INITIAL_SYMBOL, 1, FILLABLE_PRICE);
        model.controls.add(
            new Control(version, kind, command, token.token(), probe, "UNAUTHENTICATED"));
      }
      case LIMIT -> {
        // Each limit is lower than the earlier ones, whose probes therefore still fail.
        int maxQuantity = 1000 - version;
        String command = "limit set " + account + " --max-quantity " + maxQuantity;
        cluster.runCommand(command);
        ObjectNode probe = createProbe(account, INITIAL_SYMBOL, maxQuantity + 1, FILLABLE_PRICE);
        model.controls.add(
            new Control(version, kind, command, adminToken, probe, "LIMIT_EXCEEDED"));
      }
      case KILL_SWITCH -> {
        String haltedAccount = choose(random, HALTED_ACCOUNTS);
        String command = "kill-switch on --account " + haltedAccount;
        cluster.runCommand(command);
        ObjectNode probe = createProbe(haltedAccount, INITIAL_SYMBOL, 1, FILLABLE_PRICE);
        model.controls.add(new Control(version, kind, command, adminToken, probe, "HALTED"));
      }
    }
  }

  /** Repeats the changes that a recovery could not know. A lost token is not created again. */
  void repeatChanges(List<Control> lostControls, Random random) throws IOException {
    model.version++;
    for (Control lost : lostControls) {
      switch (lost.kind()) {
        case TOKEN -> {
          continue;
        }
        // This fails if the token was lost too.
        case REVOCATION -> cluster.tryCommand(lost.command());
        default -> {
          writeMarketsFile(random);
          cluster.runCommand(lost.command());
        }
      }
      model.controls.add(
          new Control(
              model.version,
              lost.kind(),
              lost.command(),
              lost.token(),
              lost.probe(),
              lost.expectedError()));
    }
  }

  /** Asserts that the switch for all accounts is on. Eight IDs reach both shards. */
  void assertTradingHalted() {
    for (int index = 0; index < 8; index++) {
      String body =
          createProbe(INITIAL_ACCOUNT, INITIAL_SYMBOL, 1, FILLABLE_PRICE)
              .put("id", "halted-" + index)
              .toString();
      String token = cluster.cli.directory.readAdminToken();
      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () -> {
            CliCluster.Response response =
                cluster.cli.sendRequest(cluster.listNodes().get(0), token, "/v1/groups", body);
            assertThat(response.statusCode()).as("%s", response).isNotEqualTo(200);
            return response.toString().contains("HALTED") ? null : response.toString();
          });
    }
  }

  private Control createToken(String account) {
    String command = "token create t" + model.version + " --accounts " + account;
    String token = cluster.runCommand(command);
    ObjectNode probe = createProbe(HALTED_ACCOUNTS.get(0), INITIAL_SYMBOL, 1, FILLABLE_PRICE);
    Control control =
        new Control(model.version, ControlKind.TOKEN, command, token, probe, "FORBIDDEN");
    model.controls.add(control);
    return control;
  }

  private static ObjectNode createProbe(String account, String symbol, int quantity, String price) {
    ObjectNode probe = OperatorModel.createRequest("probe", account);
    OperatorModel.addLeg(probe, 0, symbol, quantity, price);
    OperatorModel.addLeg(probe, 1, symbol, quantity, price);
    return probe;
  }
}
