package io.leglock.harness.load;

import io.leglock.protocol.group.Group;

/**
 * A group and when to send it.
 *
 * @param offsetNs from the start of the measured period, so negative during the warm-up
 * @param timeoutNs how long after {@code offsetNs} the group may still start
 */
record Arrival(long offsetNs, Group group, long timeoutNs) {}
