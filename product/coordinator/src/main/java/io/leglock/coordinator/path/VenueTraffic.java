package io.leglock.coordinator.path;

import io.leglock.protocol.group.GroupView;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Int2IntCounterMap;

/** The shares of a leader's recent submissions, refused ones included, that name each venue. */
final class VenueTraffic {
  private static final int SAMPLE_INTERVAL = 16;

  /** The counts are halved at this many samples. */
  private static final int MAX_SAMPLE_COUNT = 2_048;

  private final Int2IntCounterMap countsByVenue = new Int2IntCounterMap(0);
  private long submissionCount;
  private int sampleCount;

  void countSubmission(GroupView group) {
    if (submissionCount++ % SAMPLE_INTERVAL == 0) {
      addSample(group);
    }
  }

  long getSubmissionCount() {
    return submissionCount;
  }

  /** It is never 0, since a venue without recent traffic can get some at any time. */
  double getShare(int venue) {
    return (countsByVenue.get(venue) + 1.0) / (sampleCount + 1);
  }

  private void addSample(GroupView group) {
    for (int leg = 0; leg < group.getLegCount(); leg++) {
      int venue = group.getVenue(leg);
      if (Integer.numberOfTrailingZeros(group.getLegMask(venue)) == leg) {
        countsByVenue.incrementAndGet(venue);
      }
    }
    if (++sampleCount == MAX_SAMPLE_COUNT) {
      halveCounts();
    }
  }

  /** In {@link #addSample}, the first allocation would deoptimize the path of a submission. */
  private void halveCounts() {
    sampleCount /= 2;
    Map<Integer, Integer> decrements = new HashMap<>();
    countsByVenue.forEach((venue, count) -> decrements.put(venue, count / 2 - count));
    // The map rejects a put of its initial value 0, but an addition that reaches 0 removes the key.
    decrements.forEach(countsByVenue::addAndGet);
  }
}
