package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.session.VenueLinks;
import io.leglock.coordinator.throttle.Priority;
import io.leglock.protocol.group.GroupView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a group starts: at once if each {@link Resource} that it needs has room, and else
 * after a wait in the {@link StartQueue} of the first that has none. A new group overtakes the
 * queues, so only a backlog itself is late, and a full venue delays no group that avoids it.
 */
final class StartScheduler {
  private static final int MAX_QUEUED_GROUPS = 65_536;

  private final LaneContext lane;
  private final VenueLinks venueLinks;
  private final FloodDetector floodDetector;
  private final BiConsumer<Submission, @Nullable Refusal> waitEndHandler;
  private final ShardResource shard;
  private final List<VenueResource> venues = new ArrayList<>();
  private final Map<Resource, StartQueue> ordinaryQueues = new LinkedHashMap<>();
  private final Map<Resource, StartQueue> floodQueues = new LinkedHashMap<>();
  private int queuedCount;

  /**
   * {@code waitEndHandler} gets each queued submission with its refusal, or null if it may start.
   */
  StartScheduler(
      ShardContext context,
      ShardResource shard,
      VenueLinks venueLinks,
      FloodDetector floodDetector,
      BiConsumer<Submission, @Nullable Refusal> waitEndHandler) {
    this.lane = context.lane();
    this.venueLinks = venueLinks;
    this.floodDetector = floodDetector;
    this.waitEndHandler = waitEndHandler;
    this.shard = shard;
  }

  /** Returns why a venue of {@code group} is not worth waiting for, or null. */
  @Nullable Refusal findImmediateRefusal(GroupView group) {
    for (int legIndex = 0; legIndex < group.getLegCount(); legIndex++) {
      Refusal outage = getVenue(group.getVenue(legIndex)).findImmediateRefusal();
      if (outage != null) {
        return outage;
      }
    }
    return null;
  }

  /** Returns the queue in which a new {@code group} must wait, or null if it can start now. */
  @Nullable StartQueue findQueue(GroupView group) {
    return findQueue(group, Priority.NEW_GROUP);
  }

  private @Nullable StartQueue findQueue(GroupView group, Priority ordinaryPriority) {
    boolean isFlooding = floodDetector.isFlooding(group.getAccount());
    Resource resource =
        findFullResource(group, isFlooding ? Priority.FLOODING_ACCOUNT : ordinaryPriority);
    return resource == null ? null : getQueue(resource, isFlooding);
  }

  /** Returns null if a new group may wait in {@code queue}. */
  @Nullable Refusal requestEntry(StartQueue queue) {
    return queue.requestEntry(lane.getNowNs()) && queuedCount < MAX_QUEUED_GROUPS
        ? null
        : queue.getRefusal();
  }

  void enqueueSubmission(StartQueue queue, Submission submission) {
    queuedCount++;
    queue.addSubmission(submission, lane.getNowNs());
  }

  /** Takes the tokens and the session budget of a group that starts. */
  void acquireCapacity(LeaderGroupState group) {
    shard.countStart();
    for (int participant = 0; participant < group.getParticipantCount(); participant++) {
      group.getLink(participant).acquireGroupCapacity();
    }
  }

  void poll() {
    shard.poll();
    if (queuedCount == 0) {
      return;
    }
    for (StartQueue queue : listQueues()) {
      endWaits(
          queue,
          queue.hasOutage()
              ? queue.takeAllSubmissions()
              : queue.takeExpiredSubmissions(lane.getNowNs()));
      endWaits(queue, queue.takeStaleSubmissions(lane.getNowNs()));
      drainQueue(queue);
    }
  }

  void endAllWaits() {
    listQueues().forEach(queue -> endWaits(queue, queue.takeAllSubmissions()));
  }

  private void endWaits(StartQueue queue, List<Submission> submissions) {
    for (Submission submission : submissions) {
      endWait(submission, queue.getRefusal());
    }
  }

  private void drainQueue(StartQueue queue) {
    // Without the check of the shard, a whole backlog would move to the shard's queue and back.
    while (!queue.isEmpty()
        && hasRoom(queue.getResource(), queue.getPriority())
        && hasRoom(shard, queue.getPriority())) {
      Submission submission = queue.takeNewestSubmission();
      StartQueue nextQueue = findQueue(submission.submit.getGroup(), Priority.QUEUED_GROUP);
      if (nextQueue == null) {
        endWait(submission, null);
      } else {
        nextQueue.addSubmission(submission, lane.getNowNs());
      }
    }
  }

  private void endWait(Submission submission, @Nullable Refusal refusal) {
    queuedCount--;
    waitEndHandler.accept(submission, refusal);
  }

  /** Returns a copy in priority order, because draining one queue can create another. */
  private List<StartQueue> listQueues() {
    List<StartQueue> queues = new ArrayList<>(ordinaryQueues.values());
    queues.addAll(floodQueues.values());
    return queues;
  }

  private @Nullable Resource findFullResource(GroupView group, Priority priority) {
    for (int legIndex = 0; legIndex < group.getLegCount(); legIndex++) {
      VenueResource venue = getVenue(group.getVenue(legIndex));
      if (!hasRoom(venue, priority)) {
        return venue;
      }
    }
    return hasRoom(shard, priority) ? null : shard;
  }

  private boolean hasRoom(Resource resource, Priority priority) {
    StartQueue queueAhead =
        priority == Priority.FLOODING_ACCOUNT ? ordinaryQueues.get(resource) : null;
    return (queueAhead == null || queueAhead.isEmpty())
        && resource.findRetryableRefusal(priority) == null;
  }

  private StartQueue getQueue(Resource resource, boolean isFlooding) {
    Priority priority = isFlooding ? Priority.FLOODING_ACCOUNT : Priority.QUEUED_GROUP;
    return (isFlooding ? floodQueues : ordinaryQueues)
        .computeIfAbsent(resource, unused -> new StartQueue(resource, priority));
  }

  private VenueResource getVenue(int venue) {
    for (int index = venues.size(); index <= venue; index++) {
      venues.add(new VenueResource(venueLinks.getLink(index), venueLinks.formatVenue(index)));
    }
    return venues.get(venue);
  }
}
