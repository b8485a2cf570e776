package io.leglock.coordinator.leader;

import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.LeaderGroupState.Mark;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.coordinator.state.Command;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives a venue that has restarted its restart boundary and the fills that its disk may lack. The
 * archive's reader scans for at most one page of each venue at a time.
 */
final class ReplayResponder {
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final ShardContext context;
  private final CommandLog log;
  private final LeaderGroups groups;
  private final Int2ObjectHashMap<VenueReplay> replayByVenue = new Int2ObjectHashMap<>();
  private final List<VenueReplay> readingReplays = new ArrayList<>();
  private final AtomicLong scannedGroupCounter;

  ReplayResponder(ShardContext context, CommandLog log, LeaderGroups groups) {
    this.context = context;
    this.log = log;
    this.groups = groups;
    this.scannedGroupCounter = context.lane().getMetrics().getCounter("replay_scanned_groups");
    if (context.lane().getTopology().catalog().venueCount() > 1) {
      logAddedWitness();
    }
  }

  /**
   * Venue 1 stores intents of venue 0 once it has its first page, or a watermark from an earlier
   * release. By then every later leader must know that, even one whose config is outdated.
   */
  private void logAddedWitness() {
    if (context.lane().getTopology().catalog().manifest().initialVenueCount() == 1
        && !context.state().hasAddedWitness()) {
      log.append(new Command.AddWitness());
    }
  }

  void onRequest(VenueLink link, Address route, ReplayRequest request) {
    VenueReplay replay =
        replayByVenue.computeIfAbsent(link.getVenue(), unused -> new VenueReplay(link));
    // A venue retransmits through every replica. The copies share one page and one epoch change.
    PageRequest latest = replay.latestRequest;
    boolean isDuplicate = latest != null && latest.request.equals(request);
    PageRequest pageRequest = latest != null && isDuplicate ? latest : new PageRequest(request);
    if (request.position() >= 0) {
      replay.answerRequest(pageRequest, route);
    } else if (log.hasCallbackCapacity()) {
      if (!isDuplicate) {
        voidAcknowledgements(link);
      }
      if (link.getVenue() > 0) {
        logAddedWitness();
      }
      // The log entry proves that this leader is current. It also follows the outcome of every
      // group that was settled on a voided acknowledgement, so the replay includes those groups.
      log.runAfterApply(() -> replay.answerRequest(pageRequest, route));
    } else {
      return;
    }
    replay.latestRequest = pageRequest;
  }

  /** Sends the pages whose scans have ended, and returns the deadline. */
  long poll() {
    for (int index = readingReplays.size() - 1; index >= 0; index--) {
      if (!readingReplays.get(index).advanceScans()) {
        readingReplays.remove(index);
      }
    }
    return readingReplays.isEmpty()
        ? Actor.NO_DEADLINE
        : context.lane().getNowNs() + POLL_INTERVAL_NS;
  }

  private void voidAcknowledgements(VenueLink link) {
    link.advanceEpoch();
    for (LeaderGroupState group : groups.listGroups()) {
      int participant = group.findParticipant(link.getVenue());
      if (participant >= 0) {
        group.setMark(Mark.ACKNOWLEDGED, participant, false);
      }
    }
  }

  /** A request and its page, which is read from the archive once. */
  private static final class PageRequest {
    final ReplayRequest request;

    /** The routes of the copies that wait for {@link #page}. */
    final Set<Address> routes = new LinkedHashSet<>();

    @Nullable ReplayPage page;

    PageRequest(ReplayRequest request) {
      this.request = request;
    }
  }

  private record RunningScan(PageRequest pageRequest, ReplayScan scan) {}

  /** The requests of one venue. One that is displaced from the queue is repeated by its venue. */
  private final class VenueReplay {
    private final VenueLink link;
    @Nullable PageRequest latestRequest;
    private @Nullable PageRequest queuedRequest;
    private @Nullable RunningScan runningScan;
    private @Nullable ReplayScan previousScan;

    VenueReplay(VenueLink link) {
      this.link = link;
    }

    void answerRequest(PageRequest pageRequest, Address route) {
      if (pageRequest.page != null) {
        link.sendThrough(route, pageRequest.page);
        return;
      }
      pageRequest.routes.add(route);
      if (runningScan == null) {
        queuedRequest = pageRequest;
        if (advanceScans()) {
          readingReplays.add(this);
        }
      } else if (!runningScan.pageRequest().equals(pageRequest)) {
        queuedRequest = pageRequest;
      }
    }

    /** Returns whether a scan is still running. */
    boolean advanceScans() {
      while (runningScan == null ? queuedRequest != null : runningScan.scan().isDone()) {
        if (runningScan != null) {
          finishScan(runningScan);
          runningScan = null;
        } else if (queuedRequest != null) {
          runningScan =
              new RunningScan(
                  queuedRequest,
                  new ReplayScan(context, link, queuedRequest.request, previousScan));
          queuedRequest = null;
        }
      }
      return runningScan != null;
    }

    private void finishScan(RunningScan finished) {
      PageRequest pageRequest = finished.pageRequest();
      ReplayPage page = finished.scan().takePage();
      pageRequest.page = page;
      previousScan = page == null ? null : finished.scan();
      if (page != null) {
        scannedGroupCounter.addAndGet(finished.scan().getScannedCount());
        pageRequest.routes.forEach(route -> link.sendThrough(route, page));
      }
      pageRequest.routes.clear();
    }
  }
}
