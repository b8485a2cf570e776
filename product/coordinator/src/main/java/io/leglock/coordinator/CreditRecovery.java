package io.leglock.coordinator;

import io.leglock.coordinator.leader.NotionalCalculator;
import io.leglock.coordinator.state.CreditCharge;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.credit.CreditLimit;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Instrument;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Computes the use of the credit limits by the outcomes that a recovery restores. */
final class CreditRecovery {
  private final AccessPolicy policy;
  private final long unixTimeMs;
  private final NotionalCalculator calculator = new NotionalCalculator();
  private final Map<Long, CreditCharge> chargeByCounterId = new LinkedHashMap<>();

  CreditRecovery(AccessPolicy policy, long unixTimeMs) {
    this.policy = policy;
    this.unixTimeMs = unixTimeMs;
  }

  /** An outcome without a time counts as decided now. */
  void addGroup(FinalGroup group) {
    Instant decidedAt = group.outcome().getDecidedAt();
    long decidedAtMs = decidedAt == null ? unixTimeMs : decidedAt.toEpochMilli();
    GroupId id = group.group().id();
    int epochDay = id.epochDay() == TradeDates.NONE ? toEpochDay(decidedAtMs) : id.epochDay();
    if (Math.abs(epochDay - toEpochDay(unixTimeMs)) > CreditLimit.MAX_DATE_DISTANCE_DAYS + 1) {
      return;
    }
    for (CreditLimit limit : policy.creditLimits()) {
      if (limit.accounts().contains(id.account()) && decidedAtMs >= limit.sinceMs()) {
        long counterId = limit.computeCounterId(id.account(), epochDay);
        CreditCharge earlier = chargeByCounterId.get(counterId);
        long amount = sumFills(group, limit.currency(), earlier == null ? 0 : earlier.amount());
        if (amount > 0) {
          chargeByCounterId.put(counterId, new CreditCharge(counterId, epochDay, amount));
        }
      }
    }
  }

  List<CreditCharge> listCharges() {
    return List.copyOf(chargeByCounterId.values());
  }

  private long sumFills(FinalGroup group, String currency, long initialAmount) {
    long amount = initialAmount;
    for (Fill fill : group.outcome().fills()) {
      if (mayBeInCurrency(group.group().legs(), fill.legIndex(), currency)) {
        amount =
            NotionalCalculator.addAmounts(
                amount, calculator.computeAmount(fill.quantity(), fill.priceTicks(), fill.units()));
      }
    }
    return amount;
  }

  /** An instrument that the recovered markets lack counts in every currency. */
  private boolean mayBeInCurrency(List<Leg> legs, int legIndex, String currency) {
    Instrument instrument =
        legIndex < legs.size()
            ? policy
                .markets()
                .findInstrument(legs.get(legIndex).venue(), legs.get(legIndex).symbol())
            : null;
    return instrument == null || instrument.contract().currency().equals(currency);
  }

  private static int toEpochDay(long timeMs) {
    return (int) TimeUnit.MILLISECONDS.toDays(timeMs);
  }
}
