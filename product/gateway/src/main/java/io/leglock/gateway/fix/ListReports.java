package io.leglock.gateway.fix;

import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FillTotal;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quickfix.field.AvgPx;
import quickfix.field.BusinessRejectReason;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.CxlQty;
import quickfix.field.LeavesQty;
import quickfix.field.ListID;
import quickfix.field.ListOrderStatus;
import quickfix.field.ListStatusText;
import quickfix.field.ListStatusType;
import quickfix.field.MsgType;
import quickfix.field.NoOrders;
import quickfix.field.NoRpts;
import quickfix.field.OrdStatus;
import quickfix.field.RefMsgType;
import quickfix.field.RptSeq;
import quickfix.field.Text;
import quickfix.field.TotNoOrders;

/** The replies to a NewOrderList, which end with a ListStatus, and to a request for its status. */
record ListReports(String listId, List<OrderEcho> orders) implements GroupReports {
  @Override
  public List<OutgoingMessage> createOutcome(Group group, Outcome outcome, Markets markets) {
    List<String> clientOrderIds = new ArrayList<>(orders.size());
    orders.forEach(order -> clientOrderIds.add(order.clientOrderId()));
    List<OutgoingMessage> reports =
        ExecutionReports.createLegReports(
            group,
            outcome,
            markets,
            (report, legIndex) -> {
              report.addString(ClOrdID.FIELD, clientOrderIds.get(legIndex));
              report.addString(ListID.FIELD, listId);
            });
    reports.add(
        createGroupStatus(ListStatusType.ALL_DONE, group, clientOrderIds, outcome, markets));
    return reports;
  }

  @Override
  public List<OutgoingMessage> createUnknown(String detail) {
    String text = ReplyTexts.describeUnknown(detail);
    OutgoingMessage alert =
        createListStatus(listId, ListStatusType.ALERT, ListOrderStatus.ALERT, text, orders.size());
    for (OrderEcho order : orders) {
      BigDecimal quantity = order.parseQuantity();
      addOrder(alert, order.clientOrderId(), OrdStatus.PENDING_NEW, quantity, FillTotal.ZERO);
    }
    return List.of(alert);
  }

  @Override
  public List<OutgoingMessage> createRejection(ErrorCode code, String detail) {
    if (orders.isEmpty() || listId.length() > ReplyTexts.MAX_TEXT_LENGTH) {
      return List.of(createBusinessReject(MsgType.ORDER_LIST, listId, code, detail));
    }
    String text = ReplyTexts.describeRejection(code, detail);
    OutgoingMessage status =
        createListStatus(listId, ListStatusType.ACK, ListOrderStatus.REJECT, text, orders.size());
    List<OutgoingMessage> reports = new ArrayList<>();
    for (OrderEcho order : orders) {
      addOrder(status, order.clientOrderId(), OrdStatus.REJECTED, BigDecimal.ZERO, FillTotal.ZERO);
      reports.add(createOrderRejection(order, code, detail));
    }
    reports.add(status);
    return reports;
  }

  @Override
  public List<OutgoingMessage> createMessageRejection(ErrorCode code, String detail) {
    String text = ReplyTexts.describeRejection(code, detail);
    return List.of(createListStatus(listId, ListStatusType.ALERT, ListOrderStatus.ALERT, text, 0));
  }

  /** The ListStatus shows the stored orders. Only a ClOrdID known not to be one is rejected. */
  @Override
  public List<OutgoingMessage> createConflict(
      ErrorCode code,
      String detail,
      Group stored,
      @Nullable Outcome outcome,
      List<String> storedOrderIds,
      boolean areIdsOriginal,
      Markets markets) {
    List<OutgoingMessage> reports = new ArrayList<>();
    for (OrderEcho order : orders) {
      if (areIdsOriginal
          && !storedOrderIds.isEmpty()
          && !storedOrderIds.contains(order.clientOrderId())) {
        reports.add(createOrderRejection(order, code, detail));
      }
    }
    String text = ReplyTexts.describeRejection(code, detail);
    reports.add(
        createGroupStatus(ListStatusType.RESPONSE, stored, storedOrderIds, outcome, markets, text));
    return reports;
  }

  /**
   * Returns the ListStatus of a group that has begun, which is pending without an outcome.
   *
   * @param clientOrderIds empty if they are unknown
   */
  static OutgoingMessage createGroupStatus(
      int statusType,
      Group group,
      List<String> clientOrderIds,
      @Nullable Outcome outcome,
      Markets markets) {
    return createGroupStatus(
        statusType,
        group,
        clientOrderIds,
        outcome,
        markets,
        ReplyTexts.describeOutcome(outcome, markets));
  }

  private static OutgoingMessage createGroupStatus(
      int statusType,
      Group group,
      List<String> clientOrderIds,
      @Nullable Outcome outcome,
      Markets markets,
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
    LocalDate tradeDate = group.id().tradeDate();
    for (int legIndex = 0; legIndex < group.legs().size(); legIndex++) {
      BigDecimal quantity = markets.getQuantity(group.legs().get(legIndex));
      addOrder(
          status,
          clientOrderIds.isEmpty()
              ? group.id().text() + "-" + ExecutionReports.getLegNumber(group, outcome, legIndex)
              : clientOrderIds.get(legIndex),
          orderStatus,
          quantity,
          outcome != null && outcome.hasLostFills(legIndex)
              ? new FillTotal(0, quantity, BigDecimal.ZERO)
              : FillTotal.sumLegFills(fills, legIndex));
      if (tradeDate != null) {
        // A ListStatus has no TradeDate, and an engine that validates it would reject one.
        status.addString(
            Text.FIELD, "TradeDate " + tradeDate.format(DateTimeFormatter.BASIC_ISO_DATE));
      }
    }
    if (outcome != null) {
      ExecutionReports.addTransactTime(status, outcome.getDecidedAt());
    }
    return status;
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
          case INVALID, CONFLICT, TRADE_DATE_DROPPED -> BusinessRejectReason.OTHER;
          default -> BusinessRejectReason.APPLICATION_NOT_AVAILABLE;
        });
    reject.addString(Text.FIELD, ReplyTexts.sanitizeText(code + ": " + detail));
    return reject;
  }

  private OutgoingMessage createOrderRejection(OrderEcho order, ErrorCode code, String detail) {
    OutgoingMessage report = ExecutionReports.createRejection(order, code, detail);
    report.addString(ListID.FIELD, listId);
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
      BigDecimal quantity,
      FillTotal total) {
    // The dictionary fixes the order of a repeating group's fields.
    status.addString(ClOrdID.FIELD, clientOrderId);
    status.addDecimal(CumQty.FIELD, total.quantity());
    status.addChar(OrdStatus.FIELD, orderStatus);
    status.addDecimal(
        LeavesQty.FIELD, orderStatus == OrdStatus.PENDING_NEW ? quantity : BigDecimal.ZERO);
    status.addDecimal(CxlQty.FIELD, orderStatus == OrdStatus.CANCELED ? quantity : BigDecimal.ZERO);
    status.addDecimal(AvgPx.FIELD, total.computeAveragePrice());
  }
}
