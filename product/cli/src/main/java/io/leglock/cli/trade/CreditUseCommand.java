package io.leglock.cli.trade;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.leglock.client.LeglockClient;
import io.leglock.protocol.credit.CreditUse;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Markets;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reads the use of credit limits. */
@Command(name = "use", description = "Prints the committed notional of each limit as JSON Lines.")
public final class CreditUseCommand implements Callable<Integer> {
  @Mixin private ClientOptions options = new ClientOptions();

  @Option(
      names = "--account",
      paramLabel = "ACCOUNT",
      description = "Only the limits of this account (default: all, for a token of all accounts).")
  private @Nullable String accountName;

  @Option(names = "--trade-date", paramLabel = "DATE", description = "Default: the UTC day.")
  private @Nullable String dateText;

  @Override
  public Integer call() throws IOException {
    LocalDate date =
        dateText == null ? LocalDate.now(ZoneOffset.UTC) : TradeDates.parseDate(dateText);
    try (LeglockClient client = options.connectClient()) {
      Markets markets = ClientOptions.awaitReply(client.getMarkets());
      int account =
          accountName == null ? LeglockClient.ALL_ACCOUNTS : markets.parseAccount(accountName);
      for (CreditUse use : ClientOptions.awaitReply(client.listCreditUses(account, date))) {
        System.out.println(JsonNodeFactory.instance.pojoNode(use.toFields(date, markets)));
      }
    }
    return 0;
  }
}
