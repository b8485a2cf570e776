package io.leglock.protocol.market;

import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides whether a submission repeats the stored group with its ID. */
public final class Resubmissions {
  private Resubmissions() {}

  /**
   * Returns the outcome of {@code stored} with the leg indexes of {@code submitted}, or null if a
   * term differs. The terms that a rebuilt group has lost are not compared.
   */
  public static @Nullable Outcome findOutcome(Markets markets, FinalGroup stored, Group submitted) {
    Outcome outcome = stored.outcome();
    if (markets.haveSameTerms(stored.group(), submitted)) {
      return outcome;
    }
    if (!stored.isRebuilt() || exceedsNetLimit(stored, submitted.maxNetCost())) {
      return null;
    }
    List<Integer> storedVenues = stored.group().listVenues();
    List<Integer> legIndexes =
        IntStream.range(0, submitted.legs().size())
            .filter(
                index ->
                    !stored.mayLackLegs()
                        || storedVenues.contains(submitted.legs().get(index).venue()))
            .boxed()
            .toList();
    Group comparable =
        new Group(submitted.id(), legIndexes.stream().map(submitted.legs()::get).toList());
    if (!markets.haveSameTerms(stored.group(), comparable)) {
      return null;
    }
    return new Outcome(
        outcome.abortReason(),
        outcome.fills().stream()
            .map(
                fill ->
                    new Fill(
                        legIndexes.get(fill.legIndex()),
                        fill.quantity(),
                        fill.priceTicks(),
                        fill.units()))
            .toList(),
        outcome.provenance());
  }

  /**
   * Returns whether the fills prove that {@code stored} had another limit than {@code maxNetCost}.
   */
  private static boolean exceedsNetLimit(FinalGroup stored, @Nullable BigDecimal maxNetCost) {
    return maxNetCost != null
        && stored.outcome().isCommitted()
        && !stored.mayLackLegs()
        && stored.group().computeNetCost(stored.outcome().fills()).compareTo(maxNetCost) > 0;
  }
}
