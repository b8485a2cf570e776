package io.leglock.gateway.fix;

import io.leglock.protocol.group.Decimals;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FillTotal;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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
  public List<OutgoingMessage> createOutcome(Group group, Outcome outcome, Markets markets) {
    OutgoingMessage summary =
        ExecutionReports.createOutcomeReport(group.id(), outcome, 0, 0, markets);
    order.addFields(summary);
    summary.addString(Text.FIELD, ReplyTexts.describeOutcome(outcome, markets));
    if (!outcome.isCommitted()) {
      ExecutionReports.addState(
          summary, ExecType.CANCELED, OrdStatus.CANCELED, BigDecimal.ZERO, FillTotal.ZERO);
      return List.of(markWholeOrder(summary));
    }
    FillTotal net = new FillTotal(0, order.parseQuantity(), BigDecimal.ZERO);
    summary.addDecimal(LastQty.FIELD, net.quantity());
    if (IntStream.range(0, group.legs().size()).noneMatch(outcome::hasLostFills)) {
      net = computeNetTotal(group, outcome, markets);
      summary.addDecimal(LastPx.FIELD, net.computeAveragePrice());
    }
    ExecutionReports.addState(summary, ExecType.TRADE, OrdStatus.FILLED, BigDecimal.ZERO, net);
    List<OutgoingMessage> reports =
        new ArrayList<>(
            ExecutionReports.createLegReports(
                group,
                outcome,
                markets,
                (report, legIndex) -> addLegFields(report, group, legIndex, markets)));
    reports.add(markWholeOrder(summary));
    return reports;
  }

  @Override
  public List<OutgoingMessage> createUnknown(String detail) {
    OutgoingMessage report = ExecutionReports.createEcho(order, ReplyTexts.describeUnknown(detail));
    ExecutionReports.addState(
        report, ExecType.PENDING_NEW, OrdStatus.PENDING_NEW, order.parseQuantity(), FillTotal.ZERO);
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
      List<String> storedOrderIds,
      boolean areIdsOriginal,
      Markets markets) {
    return createMessageRejection(code, detail);
  }

  @Override
  public List<OutgoingMessage> createMessageRejection(ErrorCode code, String detail) {
    return List.of(
        ListReports.createBusinessReject(
            MsgType.NEW_ORDER_MULTILEG, order.clientOrderId(), code, detail));
  }

  private void addLegFields(OutgoingMessage report, Group group, int legIndex, Markets markets) {
    report.addString(ClOrdID.FIELD, order.clientOrderId());
    report.addChar(
        MultiLegReportingType.FIELD, MultiLegReportingType.INDIVIDUAL_LEG_OF_A_MULTI_LEG_SECURITY);
    if (!legRefIds.get(legIndex).isEmpty()) {
      report.addNumber(NoLegs.FIELD, 1);
      report.addString(LegSymbol.FIELD, markets.formatSymbol(group.legs().get(legIndex)));
      report.addString(LegRefID.FIELD, legRefIds.get(legIndex));
    }
  }

  /** Returns the order's quantity, at the net cost of its legs as the order lists them. */
  private FillTotal computeNetTotal(Group group, Outcome outcome, Markets markets) {
    BigDecimal amount = BigDecimal.ZERO;
    if (MultilegOrder.findCommonMultiplier(group.legs(), markets) != null) {
      for (Fill fill : outcome.fills()) {
        BigDecimal fillAmount = fill.getQuantity().multiply(fill.getPrice());
        amount =
            amount.add(
                group.legs().get(fill.legIndex()).side() == Side.BUY
                    ? fillAmount
                    : fillAmount.negate());
      }
    }
    // FillTotal derives the scale of the price from the difference of these two scales.
    BigDecimal quantity = Decimals.stripZeros(order.parseQuantity());
    int priceScale =
        outcome.fills().stream().mapToInt(fill -> fill.getPrice().scale()).max().orElse(0);
    if (amount.signum() != 0) {
      amount = amount.setScale(Math.max(amount.scale(), priceScale + quantity.scale()));
    }
    return new FillTotal(
        1, quantity, order.side() == quickfix.field.Side.SELL ? amount.negate() : amount);
  }

  private static OutgoingMessage markWholeOrder(OutgoingMessage report) {
    report.addChar(MultiLegReportingType.FIELD, MultiLegReportingType.MULTI_LEG_SECURITY);
    return report;
  }
}
