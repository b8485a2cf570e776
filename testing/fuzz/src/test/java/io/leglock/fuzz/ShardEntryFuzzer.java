package io.leglock.fuzz;

import io.leglock.coordinator.state.CommandBatch;
import io.leglock.protocol.group.FinalGroup;

/** Fuzzes shard log entries and archived outcomes. */
public final class ShardEntryFuzzer {
  public static void fuzzerTestOneInput(byte[] input) {
    FuzzOracles.checkRoundTrip(input, CommandBatch::decode);
    FuzzOracles.checkRoundTrip(input, FinalGroup::decode);
  }
}
