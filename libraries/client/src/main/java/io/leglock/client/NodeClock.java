package io.leglock.client;

/**
 * A lower bound on a node's monotonic clock. The node reads its clock before its answer arrives
 * here, so a deadline converted with the bound can be early, but never late.
 */
final class NodeClock {
  /** The two clocks drift apart by at most 1 part in this many: 500 ppm each. */
  private static final int DRIFT_DIVISOR = 1_000;

  private long sampleLocalNs;
  private long sampleNodeNs;
  private boolean hasSample;

  /** Adds a reading that the node took between {@code sentNs} and {@code receivedNs}. */
  void addSample(long sentNs, long nodeNs, long receivedNs) {
    // A delayed answer gives a loose bound, so the earlier one stays, unless this reading
    // contradicts it, as after a restart.
    boolean isConsistent = hasSample && toNodeDeadlineNs(sentNs) <= nodeNs;
    sampleNodeNs = isConsistent ? Math.max(nodeNs, toNodeDeadlineNs(receivedNs)) : nodeNs;
    sampleLocalNs = receivedNs;
    hasSample = true;
  }

  boolean hasSample() {
    return hasSample;
  }

  void clearSamples() {
    hasSample = false;
  }

  long toNodeDeadlineNs(long localNs) {
    long elapsedNs = localNs - sampleLocalNs;
    return sampleNodeNs + elapsedNs - Math.abs(elapsedNs) / DRIFT_DIVISOR;
  }
}
