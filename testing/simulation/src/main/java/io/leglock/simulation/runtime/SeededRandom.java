package io.leglock.simulation.runtime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** The only source of randomness in a run. {@link Random} gives the same sequence on every JDK. */
public final class SeededRandom extends Random {
  private static final long serialVersionUID = 1L;

  public SeededRandom(long seed) {
    // Consecutive seeds would otherwise start with similar values.
    super(new SplittableRandom(seed).nextLong());
  }

  public boolean nextBoolean(double probability) {
    return probability > 0 && nextDouble() < probability;
  }

  /** Returns a value in which every order of magnitude is equally likely. */
  public long nextLogUniform(long min, long max) {
    return (long) (min * StrictMath.pow((double) max / min, nextDouble()));
  }

  public <T> T pickElement(List<T> values) {
    return values.get(nextInt(values.size()));
  }

  /** Returns {@code count} of {@code values} in random order. */
  public <T> List<T> pickElements(List<? extends T> values, int count) {
    List<T> shuffled = new ArrayList<>(values);
    Collections.shuffle(shuffled, this);
    return List.copyOf(shuffled.subList(0, count));
  }
}
