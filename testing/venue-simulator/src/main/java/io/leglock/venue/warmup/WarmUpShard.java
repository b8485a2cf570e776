package io.leglock.venue.warmup;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.SessionMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Plays a shard that can fail, so that a venue warms up without loading the coordinator. */
final class WarmUpShard implements Actor {
  private static final int SHARD = 0;
  private static final int LOCK_TTL_MS = 50;
  private static final long EPOCH = 1;
  private static final long LOGON_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Network network;
  private int executionCount;
  private int refusalCount;
  private long nextLogonNs;
  private int term = 1;
  private boolean down;

  WarmUpShard(Network network) {
    this.network = network;
  }

  int getExecutionCount() {
    return executionCount;
  }

  int getRefusalCount() {
    return refusalCount;
  }

  void stopLeader() {
    down = true;
  }

  void startNextTerm() {
    down = false;
    term++;
  }

  void sendReserves(Group group, long sequence) {
    for (int venue : group.listVenues()) {
      // The sequence serves as a clock, so that the venue's LeaderClock replaces its sample.
      Reserve reserve =
          new Reserve(
              SHARD,
              sequence,
              group.toVenueOrder(venue),
              LOCK_TTL_MS,
              /* earliestArrivalNs= */ TimeUnit.MILLISECONDS.toNanos(sequence),
              LOCK_TTL_MS,
              group.listVenues());
      network.send(Address.ofVenue(venue), new SessionMessage(term, 0, reserve));
    }
  }

  @Override
  public void onMessage(Address sender, Message received, long nowNs) {
    if (down) {
      return;
    }
    Message message = received.toRecord();
    if (message instanceof ReplayRequest request) {
      network.send(
          sender,
          new ReplayPage(
              SHARD,
              request.incarnation(),
              request.position(),
              0,
              0,
              0,
              EPOCH,
              List.of(),
              List.of()));
    } else if (message instanceof Vote vote && vote.refusal() == null) {
      network.send(sender, new SessionMessage(term, 0, new Confirm(SHARD, vote.sequence())));
    } else if (message instanceof Vote vote) {
      refusalCount++;
      network.send(sender, new SessionMessage(term, 0, new Release(SHARD, vote.sequence())));
      network.send(sender, new SessionMessage(term, 0, new Forgotten(SHARD, vote.sequence())));
    } else if (message instanceof Resolved resolved && resolved.verdict() == Verdict.COMMIT) {
      executionCount++;
    }
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {}

  @Override
  public long poll(long nowNs) {
    if (!down && nowNs >= nextLogonNs) {
      nextLogonNs = nowNs + LOGON_INTERVAL_NS;
      for (int venue = 0; venue < VenueWarmUp.VENUE_COUNT; venue++) {
        network.send(
            Address.ofVenue(venue),
            new Logon(SHARD, term, EPOCH, 0, List.of(), List.of(), List.of(0), nowNs));
      }
    }
    return nextLogonNs;
  }
}
