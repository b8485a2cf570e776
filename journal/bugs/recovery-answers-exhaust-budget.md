# Answers about stranded groups used up a healthy venue's session budget

- **Found by** a model that tested the commit protocol.
- **How it showed.** With 230 groups waiting for a dead venue, their other venue took no new group. With 100 shards or
  five replicas, a venue that reached its whole shard ended locks after up to 2.6 s.
- **Cause.** A venue retransmits through every replica, and the leader answered each copy. A `BallotReply` gets no answer,
  so it occupies the budget until two heartbeats are answered, and with 100 shards those are 400 ms apart. The leader
  also resent CONFIRM every 200 ms to a venue that no longer obeyed it.
- **Fix.** The leader answers one copy (`RequestCopies`), through a relay that has delivered a logon reply if the direct
  route fails (`VenueRelays`). A link with a backlog or a relay gets a heartbeat every 50 ms. A venue that runs ballots gets
  CONFIRM once a second.
- **Rejected.** Sending that venue no CONFIRM at all: its answer is how the shard learns of a lost ABORT report. Dropping
  repeated answers by their content: consecutive quorum probes get equal answers, and need each of them.
- **Same kind.** Stranded groups could hold all 32 MiB of a shard's open fills, after which every group aborted. A group with
  up to 256 bytes of fills now always fits. Larger ones still abort until the dead venue returns.
- **Cost.** An answer that a one-way partition loses waits for the next retransmission, where another copy used to get through.
- **Tests.** `RecoveryTrafficTest`, `VenueHeartbeatTest`, `VoteValidationTest`.
