package io.leglock.gateway.fix;

import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Prices;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.ErrorCode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import quickfix.field.Account;
import quickfix.field.AvgPx;
import quickfix.field.BusinessRejectReason;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.CxlQty;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.LastMkt;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LeavesQty;
import quickfix.field.ListID;
import quickfix.field.ListOrderStatus;
import quickfix.field.ListStatusText;
import quickfix.field.ListStatusType;
import quickfix.field.MsgType;
import quickfix.field.NoOrders;
import quickfix.field.NoRpts;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.Price;
import quickfix.field.RefMsgType;
import quickfix.field.RptSeq;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TotNoOrders;

/** Builds the replies to list requests. docs/fix.md has the table of their fields. */
final class ListReports {
  private static final int SIDE_TAG = quickfix.field.Side.FIELD;
  private static final int MAX_TEXT_LENGTH = 400;
  private static final int AVERAGE_PRICE_SCALE = 8;

  private ListReports() {}

  /** Returns an ExecutionReport for each fill or each cancelled leg, then a ListStatus. */
  static List<OutgoingMessage> createOutcome(
      Group group, List<String> clientOrderIds, Outcome outcome) {
    List<OutgoingMessage> reports = new ArrayList<>();
    String groupPrefix =
        NameFormat.ACCOUNT.format(group.id().account()) + ":" + group.id().text() + ":";
    for (int legIndex = 0; legIndex < group.legs().size(); legIndex++) {
      Leg leg = group.legs().get(legIndex);
      String orderId = groupPrefix + (legIndex + 1);
      String clientOrderId = clientOrderIds.get(legIndex);
      if (outcome.abortReason() != null) {
        OutgoingMessage report = createLegReport(group, leg, clientOrderId, orderId, 0);
        report.addChar(ExecType.FIELD, ExecType.CANCELED);
        report.addString(Text.FIELD, outcome.abortReason().toString());
        addOrderState(report, OrdStatus.CANCELED, 0, FillTotal.ZERO);
        reports.add(report);
      }
      FillTotal total = FillTotal.ZERO;
      for (Fill fill : outcome.fills()) {
        if (fill.legIndex() == legIndex) {
          total = total.addFill(fill);
          long leavesQuantity = leg.quantity() - total.quantity();
          OutgoingMessage report =
              createLegReport(group, leg, clientOrderId, orderId, total.fillCount());
          report.addChar(ExecType.FIELD, ExecType.TRADE);
          report.addNumber(LastQty.FIELD, fill.quantity());
          report.addString(LastPx.FIELD, fill.getPrice().toString());
          report.addString(LastMkt.FIELD, NameFormat.VENUE.format(leg.venue()));
          addOrderState(
              report,
              leavesQuantity == 0 ? OrdStatus.FILLED : OrdStatus.PARTIALLY_FILLED,
              leavesQuantity,
              total);
          reports.add(report);
        }
      }
    }
    reports.add(createGroupStatus(ListStatusType.ALL_DONE, group, clientOrderIds, outcome));
    return reports;
  }

  /**
   * Returns the ListStatus of a group that has begun, which is pending without an outcome.
   *
   * @param clientOrderIds empty if they are unknown
   */
  static OutgoingMessage createGroupStatus(
      int statusType, Group group, List<String> clientOrderIds, @Nullable Outcome outcome) {
    return createGroupStatus(statusType, group, clientOrderIds, outcome, describeOutcome(outcome));
  }

  private static OutgoingMessage createGroupStatus(
      int statusType,
      Group group,
      List<String> clientOrderIds,
      @Nullable Outcome outcome,
      String text) {
    char orderStatus = OrdStatus.PENDING_NEW;
    List<Fill> fills = List.of();
    if (outcome != null) {
      orderStatus = outcome.isCommitted() ? OrdStatus.FILLED : OrdStatus.CANCELED;
      fills = outcome.fills();
    }
    OutgoingMessage status =
        createListStatus(
            group.id().text(),
            statusType,
            outcome == null ? ListOrderStatus.EXECUTING : ListOrderStatus.ALL_DONE,
            text,
            group.legs().size());
    for (int legIndex = 0; legIndex < group.legs().size(); legIndex++) {
      addOrder(
          status,
          clientOrderIds.isEmpty()
              ? group.id().text() + "-" + (legIndex + 1)
              : clientOrderIds.get(legIndex),
          orderStatus,
          group.legs().get(legIndex).quantity(),
          FillTotal.sumLegFills(fills, legIndex));
    }
    return status;
  }

  /** Returns one alert and no ExecutionReport, so that the initiator keeps its orders open. */
  static List<OutgoingMessage> createUnknown(ListSummary list, String detail) {
    OutgoingMessage alert =
        createListStatus(
            list.listId(),
            ListStatusType.ALERT,
            ListOrderStatus.ALERT,
            sanitizeText("UNKNOWN: " + detail),
            list.orders().size());
    for (int index = 0; index < list.orders().size(); index++) {
      long quantity = new BigDecimal(list.orders().get(index).quantity()).longValue();
      addOrder(
          alert, list.clientOrderIds().get(index), OrdStatus.PENDING_NEW, quantity, FillTotal.ZERO);
    }
    return List.of(alert);
  }

  /**
   * Returns the replies to a list whose ListID belongs to the group {@code stored}. If that can
   * have fills, the ListStatus shows its orders, and only a ClOrdID known not to be among them is
   * rejected.
   */
  static List<OutgoingMessage> createConflict(
      ListSummary list,
      ErrorCode code,
      String detail,
      GroupResult stored,
      List<String> storedOrderIds) {
    if (stored.status() == GroupStatus.ABORTED) {
      return createRejection(list, code, detail);
    }
    String text =
        describeRejection(
            code, "the first list with this ID is " + stored.status() + ": " + detail);
    List<OutgoingMessage> reports = new ArrayList<>();
    for (int index = 0; index < list.orders().size(); index++) {
      String clientOrderId = list.clientOrderIds().get(index);
      if (!storedOrderIds.isEmpty() && !storedOrderIds.contains(clientOrderId)) {
        reports.add(
            createOrderReject(list.listId(), clientOrderId, list.orders().get(index), code, text));
      }
    }
    Group group = Objects.requireNonNull(stored.group());
    reports.add(
        createGroupStatus(ListStatusType.RESPONSE, group, storedOrderIds, stored.outcome(), text));
    return reports;
  }

  /** Returns the replies to a list of which no order has traded. */
  static List<OutgoingMessage> createRejection(ListSummary list, ErrorCode code, String detail) {
    List<String> clientOrderIds = list.clientOrderIds();
    if (clientOrderIds.isEmpty() || list.listId().length() > MAX_TEXT_LENGTH) {
      return List.of(createBusinessReject(MsgType.ORDER_LIST, list.listId(), code, detail));
    }
    String text = describeRejection(code, detail);
    OutgoingMessage status =
        createListStatus(
            list.listId(), ListStatusType.ACK, ListOrderStatus.REJECT, text, clientOrderIds.size());
    List<OutgoingMessage> reports = new ArrayList<>();
    for (ListSummary.Order order : list.orders()) {
      addOrder(status, clientOrderIds.get(reports.size()), OrdStatus.REJECTED, 0, FillTotal.ZERO);
      reports.add(
          createOrderReject(list.listId(), clientOrderIds.get(reports.size()), order, code, text));
    }
    reports.add(status);
    return reports;
  }

  static OutgoingMessage createBusinessReject(
      String requestType, String listId, ErrorCode code, String detail) {
    OutgoingMessage reject = new OutgoingMessage(MsgType.BUSINESS_MESSAGE_REJECT);
    reject.addString(RefMsgType.FIELD, requestType);
    reject.addString(BusinessRejectRefID.FIELD, listId);
    reject.addNumber(
        BusinessRejectReason.FIELD,
        switch (code) {
          case NOT_FOUND -> BusinessRejectReason.UNKNOWN_ID;
          case FORBIDDEN -> BusinessRejectReason.NOT_AUTHORIZED;
          case INVALID -> BusinessRejectReason.OTHER;
          default -> BusinessRejectReason.APPLICATION_NOT_AVAILABLE;
        });
    reject.addString(Text.FIELD, sanitizeText(code + ": " + detail));
    return reject;
  }

  /** Truncates {@code text} and removes control characters, the field delimiter among them. */
  static String sanitizeText(String text) {
    return text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH))
        .replaceAll("\\p{Cntrl}", " ");
  }

  private static String describeOutcome(@Nullable Outcome outcome) {
    if (outcome == null) {
      return "PENDING";
    }
    return outcome.isCommitted() ? "COMMITTED" : "ABORTED: " + outcome.abortReason();
  }

  private static String describeRejection(ErrorCode code, String detail) {
    return code == ErrorCode.NOT_FOUND
        ? "REFUSED: STALE: the list is too old to start, by tag 52, 122 or 60"
        : sanitizeText((code.isRefusal() ? "REFUSED: " : "REJECTED: ") + code + ": " + detail);
  }

  /** The ExecID depends only on the stored outcome, so every gateway reports the same one. */
  private static OutgoingMessage createLegReport(
      Group group, Leg leg, String clientOrderId, String orderId, int fillNumber) {
    OutgoingMessage report = new OutgoingMessage(MsgType.EXECUTION_REPORT);
    report.addString(OrderID.FIELD, orderId);
    report.addString(ExecID.FIELD, orderId + ":" + fillNumber);
    report.addString(ClOrdID.FIELD, clientOrderId);
    report.addString(ListID.FIELD, group.id().text());
    report.addString(Account.FIELD, NameFormat.ACCOUNT.format(group.id().account()));
    report.addString(Symbol.FIELD, NameFormat.SYMBOL.format(leg.symbol()));
    report.addString(SIDE_TAG, leg.side() == Side.BUY ? "1" : "2");
    report.addNumber(OrderQty.FIELD, leg.quantity());
    report.addString(Price.FIELD, Prices.toDecimal(leg.limitTicks()).toString());
    return report;
  }

  /** A rejection is not an outcome and can recur, so each has a new ExecID. */
  private static OutgoingMessage createOrderReject(
      String listId, String clientOrderId, ListSummary.Order order, ErrorCode code, String text) {
    OutgoingMessage report = new OutgoingMessage(MsgType.EXECUTION_REPORT);
    report.addString(ClOrdID.FIELD, clientOrderId);
    report.addString(Symbol.FIELD, order.symbol());
    report.addChar(SIDE_TAG, order.side());
    report.addString(OrderID.FIELD, "NONE");
    report.addString(ExecID.FIELD, "R" + Long.toHexString(ThreadLocalRandom.current().nextLong()));
    report.addString(ListID.FIELD, listId);
    report.addChar(ExecType.FIELD, ExecType.REJECTED);
    report.addNumber(
        OrdRejReason.FIELD,
        switch (code) {
          case VENUE_UNAVAILABLE, HALTED -> OrdRejReason.EXCHANGE_CLOSED;
          case LIMIT_EXCEEDED, RATE_LIMITED -> OrdRejReason.ORDER_EXCEEDS_LIMIT;
          case START_TIMEOUT -> OrdRejReason.TOO_LATE_TO_ENTER;
          case CONFLICT -> OrdRejReason.DUPLICATE_ORDER;
          case NOT_FOUND -> OrdRejReason.STALE_ORDER;
          default -> OrdRejReason.OTHER;
        });
    report.addString(Text.FIELD, text);
    addOrderState(report, OrdStatus.REJECTED, 0, FillTotal.ZERO);
    return report;
  }

  private static OutgoingMessage createListStatus(
      String listId, int statusType, int listOrderStatus, String text, int orderCount) {
    OutgoingMessage status = new OutgoingMessage(MsgType.LIST_STATUS);
    status.addString(ListID.FIELD, listId);
    status.addNumber(ListStatusType.FIELD, statusType);
    status.addNumber(ListOrderStatus.FIELD, listOrderStatus);
    status.addString(ListStatusText.FIELD, text);
    status.addNumber(NoRpts.FIELD, 1);
    status.addNumber(RptSeq.FIELD, 1);
    status.addNumber(TotNoOrders.FIELD, orderCount);
    status.addNumber(NoOrders.FIELD, orderCount);
    return status;
  }

  private static void addOrder(
      OutgoingMessage status,
      String clientOrderId,
      char orderStatus,
      long quantity,
      FillTotal total) {
    // The dictionary fixes the order of a repeating group's fields.
    status.addString(ClOrdID.FIELD, clientOrderId);
    status.addNumber(CumQty.FIELD, total.quantity());
    status.addChar(OrdStatus.FIELD, orderStatus);
    status.addNumber(LeavesQty.FIELD, orderStatus == OrdStatus.PENDING_NEW ? quantity : 0);
    status.addNumber(CxlQty.FIELD, orderStatus == OrdStatus.CANCELED ? quantity : 0);
    status.addString(AvgPx.FIELD, total.formatAveragePrice());
  }

  private static void addOrderState(
      OutgoingMessage fields, char orderStatus, long leavesQuantity, FillTotal total) {
    fields.addChar(OrdStatus.FIELD, orderStatus);
    fields.addNumber(LeavesQty.FIELD, leavesQuantity);
    fields.addNumber(CumQty.FIELD, total.quantity());
    fields.addString(AvgPx.FIELD, total.formatAveragePrice());
  }

  private record FillTotal(int fillCount, long quantity, long notionalTicks) {
    static final FillTotal ZERO = new FillTotal(0, 0, 0);

    static FillTotal sumLegFills(List<Fill> fills, int legIndex) {
      FillTotal total = ZERO;
      for (Fill fill : fills) {
        total = fill.legIndex() == legIndex ? total.addFill(fill) : total;
      }
      return total;
    }

    FillTotal addFill(Fill fill) {
      return new FillTotal(
          fillCount + 1,
          quantity + fill.quantity(),
          notionalTicks + fill.quantity() * fill.priceTicks());
    }

    String formatAveragePrice() {
      if (quantity == 0) {
        return "0";
      }
      return notionalTicks % quantity == 0
          ? Prices.toDecimal(notionalTicks / quantity).toString()
          : Prices.toDecimal(notionalTicks)
              .divide(BigDecimal.valueOf(quantity), AVERAGE_PRICE_SCALE, RoundingMode.HALF_EVEN)
              .toPlainString();
    }
  }
}
