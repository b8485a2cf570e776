package io.leglock.gateway.fix;

import java.math.BigDecimal;
import quickfix.field.ClOrdID;
import quickfix.field.OrderQty;
import quickfix.field.Side;
import quickfix.field.Symbol;

/** The fields of an order that its reports repeat as they were received, valid or not. */
record OrderEcho(String clientOrderId, String symbol, char side, String quantity) {
  static OrderEcho ofOrder(FixFields order, String defaultQuantity) {
    return new OrderEcho(
        order.findValue(ClOrdID.FIELD).orElseThrow(),
        order.findValue(Symbol.FIELD).orElse("[N/A]"),
        order.findValue(Side.FIELD).orElseThrow().charAt(0),
        order.findValue(OrderQty.FIELD).orElse(defaultQuantity));
  }

  BigDecimal parseQuantity() {
    return new BigDecimal(quantity);
  }

  void addFields(OutgoingMessage report) {
    report.addString(ClOrdID.FIELD, clientOrderId);
    report.addString(Symbol.FIELD, symbol);
    report.addChar(Side.FIELD, side);
    report.addString(OrderQty.FIELD, quantity);
  }
}
