package io.leglock.coordinator.leader;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The groups that wait for credit in one position, and the replies to the latest request. */
final class CreditRequest {
  record Waiter(long amount, long deadlineNs, Consumer<@Nullable Refusal> callback) {}

  final CreditPosition position;
  final BitSet repliedPeers = new BitSet();
  List<Waiter> waiters = new ArrayList<>();
  long requestId;
  long repeatNs;
  int attemptCount;

  /** The sum of the used amounts in the replies. */
  long peerUsedAmount;

  CreditRequest(CreditPosition position) {
    this.position = position;
  }

  long computeWaitingAmount() {
    return waiters.stream().mapToLong(Waiter::amount).reduce(0, NotionalCalculator::addAmounts);
  }
}
