package io.leglock.gateway.fix;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quickfix.field.ClOrdID;
import quickfix.field.ExecType;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LegRefID;
import quickfix.field.LegSymbol;
import quickfix.field.MsgType;
import quickfix.field.MultiLegReportingType;
import quickfix.field.NoLegs;
import quickfix.field.OrdStatus;
import quickfix.field.Text;

/**
 * The replies to a NewOrderMultileg: the fills of its legs, then one report of the whole order.
 *
 * @param legRefIds empty for a leg without LegRefID(654)
 */
record MultilegReports(OrderEcho order, List<String> legRefIds) implements GroupReports {
  @Override
  public List<OutgoingMessage> createOutcome(Group group, Outcome outcome) {
    OutgoingMessage summary = ExecutionReports.createOutcomeReport(group.id(), 0, 0);
    order.addFields(summary);
    summary.addString(Text.FIELD, ReplyTexts.describeOutcome(outcome));
    if (!outcome.isCommitted()) {
      ExecutionReports.addState(summary, ExecType.CANCELED, OrdStatus.CANCELED, 0, FillTotal.ZERO);
      return List.of(markWholeOrder(summary));
    }
    FillTotal net = computeNetTotal(group, outcome);
    summary.addNumber(LastQty.FIELD, net.quantity());
    summary.addString(LastPx.FIELD, net.formatAveragePrice());
    ExecutionReports.addState(summary, ExecType.TRADE, OrdStatus.FILLED, 0, net);
    List<OutgoingMessage> reports =
        new ArrayList<>(
            ExecutionReports.createLegReports(
                group, outcome, (report, legIndex) -> addLegFields(report, group, legIndex)));
    reports.add(markWholeOrder(summary));
    return reports;
  }

  @Override
  public List<OutgoingMessage> createUnknown(String detail) {
    OutgoingMessage report = ExecutionReports.createEcho(order, ReplyTexts.describeUnknown(detail));
    ExecutionReports.addState(
        report,
        ExecType.PENDING_NEW,
        OrdStatus.PENDING_NEW,
        order.getWholeQuantity(),
        FillTotal.ZERO);
    return List.of(markWholeOrder(report));
  }

  @Override
  public List<OutgoingMessage> createRejection(ErrorCode code, String detail) {
    return List.of(markWholeOrder(ExecutionReports.createRejection(order, code, detail)));
  }

  @Override
  public List<OutgoingMessage> createConflict(
      ErrorCode code,
      String detail,
      Group stored,
      @Nullable Outcome outcome,
      List<String> storedOrderIds) {
    return List.of(
        ListReports.createBusinessReject(
            MsgType.NEW_ORDER_MULTILEG, order.clientOrderId(), code, detail));
  }

  private void addLegFields(OutgoingMessage report, Group group, int legIndex) {
    report.addString(ClOrdID.FIELD, order.clientOrderId());
    report.addChar(
        MultiLegReportingType.FIELD, MultiLegReportingType.INDIVIDUAL_LEG_OF_A_MULTI_LEG_SECURITY);
    if (!legRefIds.get(legIndex).isEmpty()) {
      report.addNumber(NoLegs.FIELD, 1);
      report.addString(
          LegSymbol.FIELD, NameFormat.SYMBOL.format(group.legs().get(legIndex).symbol()));
      report.addString(LegRefID.FIELD, legRefIds.get(legIndex));
    }
  }

  /** Returns the order's quantity, at the cost of its buys less the proceeds of its sells. */
  private FillTotal computeNetTotal(Group group, Outcome outcome) {
    long netTicks = 0;
    for (int legIndex = 0; legIndex < group.legs().size(); legIndex++) {
      long ticks = FillTotal.sumLegFills(outcome.fills(), legIndex).notionalTicks();
      netTicks += group.legs().get(legIndex).side() == Side.BUY ? ticks : -ticks;
    }
    return new FillTotal(1, order.getWholeQuantity(), netTicks);
  }

  private static OutgoingMessage markWholeOrder(OutgoingMessage report) {
    report.addChar(MultiLegReportingType.FIELD, MultiLegReportingType.MULTI_LEG_SECURITY);
    return report;
  }
}
