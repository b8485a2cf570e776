package io.leglock.gateway.fix;

import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FillTotal;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import quickfix.field.Account;
import quickfix.field.AvgPx;
import quickfix.field.ClOrdLinkID;
import quickfix.field.CumQty;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.LastMkt;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LeavesQty;
import quickfix.field.MsgType;
import quickfix.field.OrdRejReason;
import quickfix.field.OrdStatus;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.Price;
import quickfix.field.Symbol;
import quickfix.field.Text;
import quickfix.field.TradeDate;
import quickfix.field.TransactTime;

/** Builds the ExecutionReports that lists, multileg orders and drop copies share. */
final class ExecutionReports {
  private static final int SIDE_TAG = quickfix.field.Side.FIELD;

  private ExecutionReports() {}

  /**
   * Returns a report for each fill or each cancelled leg.
   *
   * @param addReferences gets each report with its leg index, and adds the client's IDs
   */
  static List<OutgoingMessage> createLegReports(
      Group group,
      Outcome outcome,
      Markets markets,
      ObjIntConsumer<OutgoingMessage> addReferences) {
    List<OutgoingMessage> reports = new ArrayList<>();
    for (int legIndex = 0; legIndex < group.legs().size(); legIndex++) {
      Leg leg = group.legs().get(legIndex);
      if (outcome.abortReason() != null) {
        OutgoingMessage report = createLegReport(group, outcome, legIndex, 0, markets);
        report.addString(Text.FIELD, ReplyTexts.describeReason(outcome.abortReason(), markets));
        addState(report, ExecType.CANCELED, OrdStatus.CANCELED, BigDecimal.ZERO, FillTotal.ZERO);
        addReferences.accept(report, legIndex);
        reports.add(report);
      }
      FillTotal total = FillTotal.ZERO;
      for (Fill fill : outcome.fills()) {
        if (fill.legIndex() == legIndex) {
          total = total.addFill(fill);
          BigDecimal leavesQuantity = markets.getQuantity(leg).subtract(total.quantity());
          OutgoingMessage report =
              createLegReport(group, outcome, legIndex, total.fillCount(), markets);
          report.addDecimal(LastQty.FIELD, fill.getQuantity());
          report.addDecimal(LastPx.FIELD, fill.getPrice());
          report.addString(LastMkt.FIELD, markets.formatVenue(leg.venue()));
          char status =
              leavesQuantity.signum() == 0 ? OrdStatus.FILLED : OrdStatus.PARTIALLY_FILLED;
          addState(report, ExecType.TRADE, status, leavesQuantity, total);
          addReferences.accept(report, legIndex);
          reports.add(report);
        }
      }
    }
    return reports;
  }

  /**
   * The ExecID depends only on the stored outcome, so every gateway reports the same one.
   *
   * @param legNumber from 1, or 0 for the whole group
   */
  static OutgoingMessage createOutcomeReport(
      GroupId id, Outcome outcome, int legNumber, int fillNumber, Markets markets) {
    String account = markets.formatAccount(id.account());
    String orderId = account + ":" + id.text() + ":" + legNumber;
    OutgoingMessage report = new OutgoingMessage(MsgType.EXECUTION_REPORT);
    LocalDate tradeDate = id.tradeDate();
    if (tradeDate != null) {
      String date = tradeDate.format(DateTimeFormatter.BASIC_ISO_DATE);
      orderId += "@" + date;
      report.addString(TradeDate.FIELD, date);
    }
    addTransactTime(report, outcome.getDecidedAt());
    report.addString(OrderID.FIELD, orderId);
    report.addString(ExecID.FIELD, orderId + ":" + fillNumber);
    report.addString(Account.FIELD, account);
    if (!outcome.getTag().isEmpty()) {
      report.addString(ClOrdLinkID.FIELD, outcome.getTag());
    }
    return report;
  }

  /**
   * Returns the leg's position in the submission, from 1. A stored {@code group} can lack the legs
   * that a recovery lost, and the others must keep their OrderIDs and ExecIDs.
   */
  static int getLegNumber(Group group, @Nullable Outcome outcome, int legIndex) {
    if (outcome == null || !outcome.hasLostLegs()) {
      return legIndex + 1;
    }
    Submitter submitter = Objects.requireNonNull(outcome.provenance()).submitter();
    boolean isResubmission = group.legs().size() > submitter.getStoredLegCount();
    return (isResubmission ? legIndex : submitter.toSubmittedLegIndex(legIndex)) + 1;
  }

  /** A report that is not of an outcome can recur, so each has a new ExecID. */
  static OutgoingMessage createEcho(OrderEcho order, String text) {
    OutgoingMessage report = new OutgoingMessage(MsgType.EXECUTION_REPORT);
    order.addFields(report);
    addTransactTime(report, Instant.now());
    report.addString(OrderID.FIELD, "NONE");
    report.addString(ExecID.FIELD, "R" + Long.toHexString(ThreadLocalRandom.current().nextLong()));
    report.addString(Text.FIELD, text);
    return report;
  }

  static OutgoingMessage createRejection(OrderEcho order, ErrorCode code, String detail) {
    OutgoingMessage report = createEcho(order, ReplyTexts.describeRejection(code, detail));
    report.addNumber(
        OrdRejReason.FIELD,
        switch (code) {
          case VENUE_UNAVAILABLE, HALTED, NOT_TRADABLE, VENUE_CLOSED ->
              OrdRejReason.EXCHANGE_CLOSED;
          case LIMIT_EXCEEDED, RATE_LIMITED -> OrdRejReason.ORDER_EXCEEDS_LIMIT;
          case START_TIMEOUT -> OrdRejReason.TOO_LATE_TO_ENTER;
          case CONFLICT -> OrdRejReason.DUPLICATE_ORDER;
          case NOT_FOUND -> OrdRejReason.STALE_ORDER;
          default -> OrdRejReason.OTHER;
        });
    addState(report, ExecType.REJECTED, OrdStatus.REJECTED, BigDecimal.ZERO, FillTotal.ZERO);
    return report;
  }

  /** An outcome of release 0.1.0 has no {@code time}. */
  static void addTransactTime(OutgoingMessage report, @Nullable Instant time) {
    if (time != null) {
      report.addString(TransactTime.FIELD, OutgoingMessage.formatTime(time));
    }
  }

  static void addState(
      OutgoingMessage report,
      char executionType,
      char orderStatus,
      BigDecimal leavesQuantity,
      FillTotal total) {
    report.addChar(ExecType.FIELD, executionType);
    report.addChar(OrdStatus.FIELD, orderStatus);
    report.addDecimal(LeavesQty.FIELD, leavesQuantity);
    report.addDecimal(CumQty.FIELD, total.quantity());
    report.addDecimal(AvgPx.FIELD, total.computeAveragePrice());
  }

  private static OutgoingMessage createLegReport(
      Group group, Outcome outcome, int legIndex, int fillNumber, Markets markets) {
    Leg leg = group.legs().get(legIndex);
    OutgoingMessage report =
        createOutcomeReport(
            group.id(), outcome, getLegNumber(group, outcome, legIndex), fillNumber, markets);
    report.addString(Symbol.FIELD, markets.formatSymbol(leg));
    report.addString(
        SIDE_TAG,
        switch (leg.side()) {
          case BUY -> "1";
          case SELL -> "2";
          case SELL_SHORT -> "5";
          case SELL_SHORT_EXEMPT -> "6";
        });
    report.addDecimal(OrderQty.FIELD, markets.getQuantity(leg));
    if (!group.isNetPriced(leg)) {
      report.addDecimal(Price.FIELD, markets.getLimitPrice(leg));
    }
    return report;
  }
}
