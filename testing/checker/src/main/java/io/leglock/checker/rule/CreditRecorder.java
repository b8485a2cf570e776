package io.leglock.checker.rule;

import io.leglock.checker.model.CreditBound;
import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.VenueEvent;
import io.leglock.checker.result.CreditTotals;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Adds what the ledgers show of each group to the totals of its account's credit limits. */
final class CreditRecorder {
  /** An undated group that began this close to midnight may count on either day. */
  private static final long MIDNIGHT_MARGIN_MICROS = TimeUnit.SECONDS.toMicros(10);

  private final List<CreditBound> boundsOfAllAccounts = new ArrayList<>();
  private final Map<String, List<CreditBound>> boundsByAccount = new HashMap<>();

  CreditRecorder(List<CreditBound> bounds) {
    for (CreditBound bound : bounds) {
      if (bound.accountNames().isEmpty()) {
        boundsOfAllAccounts.add(bound);
      }
      for (String account : bound.accountNames()) {
        boundsByAccount.computeIfAbsent(account, unused -> new ArrayList<>()).add(bound);
      }
    }
  }

  void recordGroup(GroupRecords group, CreditTotals totals) {
    if (boundsOfAllAccounts.isEmpty() && boundsByAccount.isEmpty()) {
      return;
    }
    BigDecimal notional = sumExecutions(group.events());
    long startMicros = group.findFirstObservedMicros();
    LocalDate date = notional.signum() == 0 ? null : findDate(group, startMicros);
    if (date == null) {
      return;
    }
    String account = group.key().getAccountName().toUpperCase(Locale.ROOT);
    List<CreditBound> bounds = new ArrayList<>(boundsOfAllAccounts);
    bounds.addAll(boundsByAccount.getOrDefault(account, List.of()));
    for (CreditBound bound : bounds) {
      if (startMicros >= bound.startMicros()) {
        totals.addTotal(
            bound.name() + (bound.perAccount() ? "/" + account : "") + " of " + date,
            new CreditTotals.Total(
                notional,
                bound.maxNotional(),
                group.key().toString(),
                startMicros,
                startMicros >= bound.enforcedMicros()));
      }
    }
  }

  private static @Nullable LocalDate findDate(GroupRecords group, long startMicros) {
    if (group.key().tradeDate() != null) {
      return group.key().tradeDate();
    }
    long epochDay = TimeUnit.MICROSECONDS.toDays(startMicros - MIDNIGHT_MARGIN_MICROS);
    return epochDay == TimeUnit.MICROSECONDS.toDays(startMicros + MIDNIGHT_MARGIN_MICROS)
        ? LocalDate.ofEpochDay(epochDay)
        : null;
  }

  /** A leg counts once, although a replaced disk can have a copy of its execution. */
  private static BigDecimal sumExecutions(List<VenueEvent> events) {
    BigDecimal notional = BigDecimal.ZERO;
    BitSet countedLegs = new BitSet();
    for (VenueEvent event : events) {
      for (OrderLeg leg : event.legs()) {
        if (event.type() == VenueEvent.Type.EXECUTED && !countedLegs.get(leg.index())) {
          countedLegs.set(leg.index());
          notional = notional.add(sumFills(leg, event.fills()));
        }
      }
    }
    return notional;
  }

  private static BigDecimal sumFills(OrderLeg leg, List<LegFill> fills) {
    BigDecimal sum = BigDecimal.ZERO;
    for (LegFill fill : fills) {
      if (fill.legIndex() == leg.index()) {
        sum = sum.add(fill.quantity().multiply(fill.price().abs()));
      }
    }
    return sum.multiply(leg.multiplier());
  }
}
