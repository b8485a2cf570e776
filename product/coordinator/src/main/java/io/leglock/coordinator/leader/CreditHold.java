package io.leglock.coordinator.leader;

import io.leglock.coordinator.state.CreditCharge;
import io.leglock.protocol.codec.Encoder;

/** The amounts of one group in its account's {@link CreditPosition}s. It is reused. */
final class CreditHold {
  private CreditPosition[] positions = new CreditPosition[0];
  private long[] amounts = new long[1];

  /** The {@link CreditPositions#getVersion} of the positions. */
  int version;

  void setPositions(CreditPosition[] newPositions) {
    positions = newPositions;
    if (amounts.length < positions.length) {
      amounts = new long[positions.length];
    }
    for (int index = 0; index < positions.length; index++) {
      amounts[index] = 0;
    }
  }

  /** Loads the first position, of which a hold that a group owns has at least one. */
  int prefetchPosition() {
    return (int) (amounts[0] + positions[0].getBalance() + positions[0].counterId);
  }

  CreditPosition[] getPositions() {
    return positions;
  }

  boolean isEmpty() {
    return positions.length == 0;
  }

  /** Adds {@code amount} in each limit of {@code currency}, and returns false if there is none. */
  boolean tryAddAmount(String currency, long amount) {
    boolean hasLimit = false;
    for (int index = 0; index < positions.length; index++) {
      if (positions[index].getLimit().currency().equals(currency)) {
        amounts[index] = NotionalCalculator.addAmounts(amounts[index], amount);
        hasLimit = true;
      }
    }
    return hasLimit;
  }

  /** Returns the index of the first position that cannot cover its amount, or -1. */
  int findShortage() {
    for (int index = 0; index < positions.length; index++) {
      if (amounts[index] > 0 && !positions[index].canCover(amounts[index])) {
        return index;
      }
    }
    return -1;
  }

  CreditPosition getPosition(int index) {
    return positions[index];
  }

  long getAmount(int index) {
    return amounts[index];
  }

  void acquireAmounts() {
    for (int index = 0; index < positions.length; index++) {
      positions[index].addUsedAmount(amounts[index]);
    }
  }

  void releaseAmounts() {
    for (int index = 0; index < positions.length; index++) {
      positions[index].addUsedAmount(-amounts[index]);
    }
  }

  void writeCharges(Encoder out) {
    for (int index = 0; index < positions.length; index++) {
      if (amounts[index] > 0) {
        CreditPosition position = positions[index];
        CreditCharge.writeFields(out, position.counterId, position.epochDay, amounts[index]);
      }
    }
  }
}
