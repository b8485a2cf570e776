package io.leglock.coordinator.leader;

import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.LeaderGroupState.Mark;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.storage.archive.ArchivedGroup;
import io.leglock.storage.archive.GroupPage;
import io.leglock.storage.log.CorruptLogException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Gives a venue that has restarted its restart boundary and the fills that its disk may lack. */
final class ReplayResponder {
  private static final int READ_GROUPS = 1_024;
  private static final int MAX_READS_PER_PAGE = 4;

  private final ShardContext context;
  private final CommandLog log;
  private final LeaderGroups groups;
  private final Int2ObjectHashMap<PageRequest> latestRequestByVenue = new Int2ObjectHashMap<>();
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
    // A venue retransmits through every replica. The copies share one page and one epoch change.
    PageRequest latest = latestRequestByVenue.get(link.getVenue());
    boolean isDuplicate = latest != null && latest.request.equals(request);
    PageRequest pageRequest =
        latest != null && isDuplicate ? latest : new PageRequest(link, request);
    if (request.position() >= 0) {
      pageRequest.sendPage(route);
    } else if (log.hasCallbackCapacity()) {
      if (!isDuplicate) {
        voidAcknowledgements(link);
      }
      if (link.getVenue() > 0) {
        logAddedWitness();
      }
      // The log entry proves that this leader is current. It also follows the outcome of every
      // group that was settled on a voided acknowledgement, so the replay includes those groups.
      log.runAfterApply(() -> pageRequest.sendPage(route));
    } else {
      return;
    }
    latestRequestByVenue.put(link.getVenue(), pageRequest);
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

  private ReplayPage readPage(VenueLink link, ReplayRequest request) {
    ShardState state = context.state();
    long endPosition = state.getGroups().getReplayEnd(link.getVenue());
    long position = request.position() >= 0 ? request.position() : computeStartPosition(request);
    Set<Long> pendingSequences = new HashSet<>(request.pendingSequences());
    List<Execution> executions = new ArrayList<>();
    List<Long> abortedSequences = new ArrayList<>();
    long byteCount = 0;
    for (int readCount = 0;
        readCount < MAX_READS_PER_PAGE
            && position < endPosition
            && executions.size() < READ_GROUPS
            && byteCount < GroupPage.TARGET_BYTES;
        readCount++) {
      long startPosition = position;
      GroupPage page =
          context
              .archive()
              .readGroups(group -> group.position() >= startPosition, endPosition, READ_GROUPS);
      for (ArchivedGroup group : page.groups()) {
        FinalGroup archived = state.getCompletedGroups().resolveGroup(group.finalGroup());
        long sequence = archived.sequence();
        if ((sequence >= request.watermark() || pendingSequences.contains(sequence))
            && archived.group().listVenues().contains(link.getVenue())) {
          if (archived.outcome().isCommitted()) {
            executions.add(Execution.of(context.shard(), archived, link.getVenue()));
          } else {
            abortedSequences.add(sequence);
          }
        }
        byteCount += group.byteCount();
      }
      position = page.nextPosition();
      scannedGroupCounter.addAndGet(page.groups().size());
    }
    return new ReplayPage(
        context.shard(),
        request.incarnation(),
        request.position(),
        position,
        endPosition,
        state.getNextSequence(),
        link.getEpoch(),
        executions,
        context.archive().listDroppedEpochDays(),
        state.getHistory().isAbandoned(request.ledgerMark()),
        abortedSequences);
  }

  private long computeStartPosition(ReplayRequest request) {
    ShardState state = context.state();
    return request.pendingSequences().stream()
        .map(sequence -> state.getGroups().getPendingReplayStart(sequence, request.watermark()))
        .reduce(state.getGroups().getReplayStart(request.watermark()), Math::min);
  }

  /** A request and its page, which is read from the archive once. */
  private final class PageRequest {
    final ReplayRequest request;
    private final VenueLink link;
    private @Nullable ReplayPage page;

    PageRequest(VenueLink link, ReplayRequest request) {
      this.link = link;
      this.request = request;
    }

    void sendPage(Address route) {
      if (page == null) {
        try {
          page = readPage(link, request);
        } catch (CorruptLogException e) {
          // The venue repeats its request, which the next leader answers.
          return;
        }
      }
      link.sendThrough(route, page);
    }
  }
}
