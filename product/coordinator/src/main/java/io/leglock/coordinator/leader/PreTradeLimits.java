package io.leglock.coordinator.leader;

import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Prices;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks the size of a group against the limits of its account. */
final class PreTradeLimits {
  private PreTradeLimits() {}

  /** Checks a new group at its limit prices. */
  static @Nullable Refusal checkGroup(Group group, AccountLimits limits) {
    long notionalTicks = 0;
    for (int index = 0; index < group.legs().size(); index++) {
      Leg leg = group.legs().get(index);
      if (leg.quantity() > limits.maxLegQuantity()) {
        return new Refusal(
            ErrorCode.LIMIT_EXCEEDED,
            "legs[%d].quantity %d exceeds the account's limit of %d"
                .formatted(index, leg.quantity(), limits.maxLegQuantity()));
      }
      notionalTicks += leg.quantity() * leg.limitTicks();
    }
    if (notionalTicks > limits.maxGroupNotionalTicks()) {
      return new Refusal(
          ErrorCode.LIMIT_EXCEEDED,
          "notional %s exceeds the account's limit of %s"
              .formatted(
                  Prices.toDecimal(notionalTicks),
                  Prices.toDecimal(limits.maxGroupNotionalTicks())));
    }
    return null;
  }

  /** Checks what would really execute. The limit price of a sell does not bound that. */
  static boolean allowsFills(List<Fill> fills, AccountLimits limits) {
    long notionalTicks = 0;
    for (Fill fill : fills) {
      notionalTicks += fill.quantity() * fill.priceTicks();
    }
    return notionalTicks <= limits.maxGroupNotionalTicks();
  }
}
