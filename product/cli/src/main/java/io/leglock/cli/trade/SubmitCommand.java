package io.leglock.cli.trade;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leglock.client.ClientSettings;
import io.leglock.client.LeglockClient;
import io.leglock.gateway.json.GroupJson;
import io.leglock.gateway.json.GroupRequest;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.validation.FieldChecks;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Validates all of its input, and only then submits it. */
@Command(
    name = "submit",
    description = {
      "Submits groups from arguments or a file, and prints their results as JSON Lines.",
      "Exit code: 0 all committed, 1 aborted or refused, 2 error, 3 a group may have traded."
    })
public final class SubmitCommand implements Callable<Integer> {
  @Mixin private ClientOptions options = new ClientOptions();
  @Mixin private TradeDateOption tradeDate = new TradeDateOption();

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "JSON, JSON Lines or a CSV of legs; - is stdin.")
  private @Nullable Path file;

  @Option(names = "--id", paramLabel = "ID", description = "The group's ID, without FILE.")
  private @Nullable String id;

  @Option(names = "--account", paramLabel = "ACCOUNT", description = "Such as A0007, without FILE.")
  private @Nullable String account;

  @Option(
      names = "--leg",
      paramLabel = "LEG",
      description = "VENUE:SYMBOL:SIDE:QUANTITY:PRICE, such as V00:S0001:BUY:10:100.25. Repeat it.")
  private List<String> legs = new ArrayList<>();

  @Option(
      names = "--max-net-cost",
      paramLabel = "AMOUNT",
      description = "The most that the group may cost, without FILE. Negative demands a credit.")
  private @Nullable String maxNetCost;

  @Option(
      names = "--tag",
      paramLabel = "TEXT",
      description = "Your own text, which comes back in the outcome, without FILE.")
  private String tag = "";

  @Option(
      names = "--timeout-ms",
      paramLabel = "MS",
      description = "The start timeout of a group without timeoutMs (default: ${DEFAULT-VALUE}).")
  private long timeoutMs = ClientSettings.DEFAULT_START_TIMEOUT.toMillis();

  @Option(
      names = "--max-in-flight",
      paramLabel = "GROUPS",
      description = "1 executes the groups in order (default: ${DEFAULT-VALUE}).")
  private int maxInFlight = 4_096;

  @Option(
      names = "--ignore-column",
      paramLabel = "NAME",
      split = ",",
      description = "CSV columns of your own, such as Desk. A term of an order is never ignored.")
  private List<String> ignoredColumns = new ArrayList<>();

  @Option(names = "--dry-run", description = "Prints the groups as JSON Lines and submits nothing.")
  private boolean dryRun;

  @Override
  public Integer call() throws IOException {
    FieldChecks.requireRange("--timeout-ms", timeoutMs, 1, GroupRequest.MAX_TIMEOUT_MS);
    FieldChecks.requireRange(
        "--max-in-flight", maxInFlight, 1, ClientSettings.of("").maxInFlight());
    Markets offlineMarkets = dryRun ? options.findNumberedMarkets() : null;
    if (offlineMarkets != null) {
      return processInput(offlineMarkets, null);
    }
    try (LeglockClient client = options.connectClient()) {
      return processInput(ClientOptions.awaitReply(client.getMarkets()), client);
    }
  }

  /** {@code client} is null in a dry run that needs no cluster. */
  private int processInput(Markets markets, @Nullable LeglockClient client) throws IOException {
    try (GroupSpool spool =
        new GroupSpool(markets, tradeDate.parseDate(), Duration.ofMillis(timeoutMs))) {
      readInput(spool, markets, client);
      if (dryRun || client == null) {
        printGroups(spool, markets);
        return 0;
      }
      return new BulkSubmitter(client, maxInFlight).submitGroups(spool);
    }
  }

  private void readInput(GroupSpool spool, Markets markets, @Nullable LeglockClient client)
      throws IOException {
    if (file == null && id != null && account != null) {
      Group group =
          TextFields.parseArguments(markets.createId(account, id), legs, maxNetCost, markets);
      spool.addGroup(new GroupRequest(group, null, null, tag));
    } else if (file != null
        && id == null
        && account == null
        && legs.isEmpty()
        && maxNetCost == null
        && tag.isEmpty()) {
      try (InputStream in =
          file.toString().equals("-") ? System.in : new FileInputStream(file.toFile())) {
        boolean isCsv = GroupFileReader.readGroups(in, ignoredColumns, markets, spool::addGroup);
        if (spool.getGroupCount() == 0) {
          throw new InvalidGroupException("the input has no group");
        }
        if (client != null && (dryRun || isCsv || spool.getGroupCount() > 1)) {
          new SpoolValidator(client, markets)
              .validateGroups(spool, isCsv && tradeDate.parseDate() == null);
        }
      } catch (InvalidGroupException e) {
        throw new InvalidGroupException(file + ": " + e.getMessage() + "; nothing was submitted");
      }
    } else {
      throw new IllegalArgumentException("expected either FILE, or --id, --account and --leg");
    }
  }

  private static void printGroups(GroupSpool spool, Markets markets) throws IOException {
    try (JsonGenerator out =
        GroupJson.FACTORY.createGenerator(System.out).setRootValueSeparator(null)) {
      for (int index = 0; index < spool.getGroupCount(); index++) {
        GroupJson.writeRequest(out, spool.readNextGroup(), markets);
        out.writeRaw('\n');
      }
    }
  }
}
