package io.leglock.checker.result;

/** A property of a group, for each value of which the report has a {@link Tally}. */
public enum Breakdown {
  LEG_COUNT,
  /** The largest power of two that is not above the largest leg's quantity. */
  SIZE,
  /** A group counts once at each of its venues. */
  VENUE,
  SHARD
}
