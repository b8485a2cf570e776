package io.leglock.gateway.fix;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.Side;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.SendingTime;
import quickfix.field.TransactTime;

/**
 * A received message with one group, which has passed dictionary validation. Each method that reads
 * throws {@link InvalidGroupException}.
 */
abstract sealed class OrderMessage permits OrderList, MultilegOrder {
  static final int SIDE_TAG = quickfix.field.Side.FIELD;

  final FixFields body;
  final List<FixFields> legs = new ArrayList<>();
  private final FixFields header;
  private final Message message;
  private final int legCountTag;
  private final Supplier<String> defaultAccount;

  OrderMessage(
      Message message, FixFields header, int legCountTag, Supplier<String> defaultAccount) {
    this.message = message;
    this.header = header;
    this.legCountTag = legCountTag;
    this.defaultAccount = defaultAccount;
    body = new FixFields(message);
    message.getGroups(legCountTag).forEach(leg -> legs.add(new FixFields(leg)));
  }

  abstract OrderSummary createSummary();

  final OrderSummary createSummary(List<String> clientOrderIds, GroupReports reports) {
    return new OrderSummary(
        header.hasFlag(PossDupFlag.FIELD) || header.hasFlag(PossResend.FIELD),
        header.readTimestamp(SendingTime.FIELD),
        clientOrderIds,
        reports);
  }

  /** Returns the ID, which an otherwise invalid message has too. */
  abstract GroupId readId();

  abstract void validateBody();

  abstract Leg readLeg(GroupId id, int legIndex);

  /** Returns the parts of the message that each may have a TransactTime(60). */
  abstract List<FixFields> listOrders();

  final Group readGroup(GroupId id, OrderTags tags) {
    validateBody();
    tags.validateTags(message.getHeader());
    tags.validateTags(message);
    List<Leg> result = new ArrayList<>(legs.size());
    for (quickfix.Group fields : message.getGroups(legCountTag)) {
      try {
        tags.validateTags(fields);
        result.add(readLeg(id, result.size()));
      } catch (InvalidGroupException e) {
        throw e.withLegIndex(result.size());
      }
    }
    return new Group(id, List.copyOf(result));
  }

  /** Returns whether the message provably originated after {@code threshold}. */
  final boolean isNewerThan(Instant threshold) {
    if (isBefore(header, SendingTime.FIELD, threshold)
        || isBefore(header, OrigSendingTime.FIELD, threshold)) {
      return false;
    }
    // The header of a PossResend copy is new, so only TransactTime(60) shows the age.
    return !header.hasFlag(PossResend.FIELD)
        || listOrders().stream()
            .allMatch(
                order ->
                    order.hasTag(TransactTime.FIELD)
                        && !isBefore(order, TransactTime.FIELD, threshold));
  }

  final int readAccount(FixFields order) {
    return NameFormat.ACCOUNT.parse(
        order.findValue(Account.FIELD).orElseGet(defaultAccount).toUpperCase(Locale.ROOT));
  }

  static Leg createLeg(
      FixFields leg, String venue, long quantity, int symbolTag, int sideTag, int priceTag) {
    Side side =
        switch (leg.readText(sideTag)) {
          case "1" -> Side.BUY;
          case "2" -> Side.SELL;
          default -> throw leg.createError(sideTag, "1 or 2");
        };
    return Leg.of(
        venue.toUpperCase(Locale.ROOT),
        leg.readText(symbolTag).toUpperCase(Locale.ROOT),
        side,
        quantity,
        leg.readDecimal(priceTag));
  }

  static long readQuantity(FixFields fields, int tag) {
    BigDecimal quantity = fields.readDecimal(tag);
    if (quantity.signum() <= 0
        || quantity.compareTo(BigDecimal.valueOf(Leg.MAX_QUANTITY)) > 0
        || quantity.stripTrailingZeros().scale() > 0) {
      throw fields.createError(tag, "a whole number from 1 to " + Leg.MAX_QUANTITY);
    }
    return quantity.longValueExact();
  }

  private static boolean isBefore(FixFields fields, int tag, Instant threshold) {
    return fields.hasTag(tag) && fields.readTimestamp(tag).isBefore(threshold);
  }
}
