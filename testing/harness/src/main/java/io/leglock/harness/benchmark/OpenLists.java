package io.leglock.harness.benchmark;

import io.leglock.harness.benchmark.GroupSender.Answer;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Prices;
import io.leglock.protocol.message.client.ErrorCode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import quickfix.field.ClOrdID;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.ListID;
import quickfix.field.ListStatusText;

/** The unanswered lists of one FIX session, with the fills of their ExecutionReports so far. */
final class OpenLists {
  private record OpenList(List<Fill> fills, CompletableFuture<Answer> answer) {}

  private final Map<String, OpenList> listsById = new ConcurrentHashMap<>();

  CompletableFuture<Answer> openList(String listId) {
    OpenList list = new OpenList(new ArrayList<>(), new CompletableFuture<>());
    listsById.put(listId, list);
    return list.answer();
  }

  /** {@code fields} returns the value of a tag, which is empty if the message lacks it. */
  void receiveReply(IntFunction<String> fields) {
    String listId = fields.apply(ListID.FIELD);
    OpenList list = listsById.get(listId);
    if (list == null) {
      return;
    }
    String quantity = fields.apply(LastQty.FIELD);
    if (!quantity.isEmpty()) {
      int legIndex = Integer.parseInt(fields.apply(ClOrdID.FIELD).substring(listId.length() + 1));
      long priceTicks = Prices.toTicks(new BigDecimal(fields.apply(LastPx.FIELD)));
      list.fills().add(new Fill(legIndex, Long.parseLong(quantity), priceTicks));
      return;
    }
    String statusText = fields.apply(ListStatusText.FIELD);
    if (!statusText.isEmpty()) {
      listsById.remove(listId);
      list.answer().complete(parseStatus(statusText, list.fills()));
    }
  }

  private static Answer parseStatus(String text, List<Fill> fills) {
    String[] words = text.replace(":", "").split(" ", -1);
    return switch (words[0]) {
      case "COMMITTED" -> new Answer(Outcome.ofCommit(fills), null);
      case "ABORTED" -> Answer.ofAbort(words[1]);
      case "UNKNOWN" -> new Answer(null, ErrorCode.UNKNOWN);
      default ->
          new Answer(
              null,
              words[1].equals("STALE") ? ErrorCode.START_TIMEOUT : ErrorCode.valueOf(words[1]));
    };
  }
}
