package io.leglock.participant.lock;

import io.leglock.participant.link.Outbox;
import io.leglock.participant.link.PeerPacer;
import io.leglock.protocol.metrics.Metrics;
import java.util.Random;

/**
 * The identity and the services that the parts of one {@link Participant} share.
 *
 * @param incarnation differs for each process of the venue
 */
public record VenueContext(
    int venue,
    long incarnation,
    LockTable lockTable,
    Outbox outbox,
    SyncDelaySampler syncDelay,
    PeerPacer peerPacer,
    BallotBudget ballotBudget,
    WitnessLink witnessLink,
    Random random,
    Metrics metrics) {}
