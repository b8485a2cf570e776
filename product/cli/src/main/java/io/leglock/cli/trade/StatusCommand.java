package io.leglock.cli.trade;

import io.leglock.client.LeglockClient;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.market.Markets;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads one group. */
@Command(name = "status", description = "Prints the status and the fills of a group as JSON.")
public final class StatusCommand implements Callable<Integer> {
  @Mixin private ClientOptions options = new ClientOptions();
  @Mixin private TradeDateOption tradeDate = new TradeDateOption();

  @Option(
      names = "--account",
      required = true,
      paramLabel = "ACCOUNT",
      description = "Such as A0007.")
  private String account = "";

  @Parameters(paramLabel = "ID", description = "The group's ID.")
  private String id = "";

  @Override
  public Integer call() throws IOException {
    try (LeglockClient client = options.connectClient()) {
      Markets markets = ClientOptions.awaitReply(client.getMarkets());
      GroupId groupId = markets.createId(account, id).withTradeDate(tradeDate.parseDate());
      markets.getCatalog().validateId(groupId);
      ResultPrinter printer = new ResultPrinter(client);
      printer.printResult(client.getStatus(groupId).join());
      printer.flushOutput();
      return printer.getExitCode();
    }
  }
}
