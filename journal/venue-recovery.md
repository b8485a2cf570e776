# Venue recovery

The problem: with every coordinator dead at peak, about 3,000 groups must finish among the venues
within TTL + 500 ms, over peer sessions that allow 500 messages in any 100 ms. A venue may also
return on an old or empty disk.

## Ballots on a full peer session

`CoordinatorDownTest` runs 3,000 groups of the reference shape in simulated time, with a log-normal
delay (median 8 ms, cap 40 ms) and no fsync time. With 40 venues the first version was enough: all
locks were final 175 to 180 ms after RESERVE, with at most 274 messages in a window (3 seeds).

With 4 venues the same groups saturate the sessions, and it collapsed. Each row adds to the one above:

| Variant | All locks final |
|---|---|
| Replies before requests; no retransmission behind a whole window of requests | 6,325 ms |
| ACCEPT also before PREPARE; no retransmission behind any queued message | 2,688 ms |
| A second venue's ballot, or a repeated one, waits up to 600 ms while a session is full | 951 ms |

The wrong guess was that "replies first" suffices. The 30 ms stagger assumes that the first venue's
PREPARE arrives within it. Behind a throttle it does not, so every venue started its own ballot and
preempted ballots whose messages were still queued. The 40-venue result did not change (174 to 181 ms).

A timeout retransmits the same ballot instead of starting a higher one, so a slow reply still counts.
Pacing comes after the fsync gate, since a disk stall would otherwise release paced messages in one
burst. The sender keeps the limit over 150 ms, because the receiver counts arrivals and delays differ
by up to 39 ms. A paused receiver can still reject a burst, which is then treated as loss.

## Venues that cannot finish starved one that could

The simulation found a lock open past TTL + 2 s in about 1 of 2,000 seeds. Restarted venues reached
only the shard, so they had no quorum, yet kept preempting each other there. The one venue that could
finish came out of each backoff with a stale round, and was refused. Jittered backoff had been assumed
to settle every duel.

An immediate retry, or larger round steps for venues that have not restarted, would fit that seed
but not a partition in which only one venue reaches all the others. Neither was built. A venue now
probes after a backoff, and starts a ballot only when a quorum has answered, which also gives it the
current round. The first ballot needs no probe. The 4-venue test takes 927 ms with it.

## Slow venues preempted each other without end

A run on a starved machine left locks open for 4 s. `scenarios/slow-ledgers.yaml` reproduces it: the
backoff, at first 150 to 300 ms, was shorter than a round trip, so a preempted venue came back before
the winner's ACCEPT. The probe did not hold it up, since any late reply counts as an answer.

Milliseconds until 3,000 groups are final in `CoordinatorDownTest`, by extra one-way delay:

| Backoff | 0 | 100 | 200 | 300 | 400 |
|---|---|---|---|---|---|
| 150 to 300 ms, doubling to 400 to 800 | 172 | 1,297 | 3,498 | 9,090 | over 10,000 |
| The same, restarted by each PREPARE and ACCEPT of a newer ballot | 172 | 1,365 | 3,531 | 7,006 | over 10,000 |
| Restarted, and 700 to 800 ms from the start | 172 | 763 | 1,341 | 1,791 | over 10,000 |
| **The same, growing from the third preemption** | 172 | 763 | 1,341 | 1,791 | 11,839 |

The first guess, the restart alone, gained almost nothing. A long backoff costs nothing when the
winner reports its outcome. In case it cannot, the waiting venue asks once after 350 ms.

On real processes (TTL 1 s), the third row took the P3 violations from 16 to 0 with 100 ms fsyncs,
and from 79 to 0 with 150 ms. The longest lock went from 6.3 to 2.4 s, and from 8.2 to 2.8 s.

## Three faults in the starting rules

**A group on one venue was unsafe on an old disk.** That venue is a quorum alone. It aborts, its
message to the shard is delayed, and it returns without the ABORT. A full-set ballot then picks
COMMIT and executes, and the shard logs the delayed ABORT. The starting model checked restarts with
two venues only, where the other one remembers. On an empty disk the group also stayed pending
forever, as nobody held a lock to run a ballot for. Fencing the ABORT by epoch would fix only the
first half. Now a restarted sole venue runs no ballot, and the shard logs the outcome when it hears
of the restart. The mutant `SOLE_VENUE_BALLOT` reproduces the fault.

**One dead venue held back every other venue's watermark,** through a committed group that it never
acknowledged. By arithmetic, two bits per group at 150,000 groups/s is 135 MB an hour at each live
venue. Each checkpoint would rewrite it, and would pass the log's 128 MB record limit in about 40
minutes. The options:

- Refuse new locks past a bound: one dead venue would stop all trading.
- Drop old verdicts and answer nothing: a returning peer could no longer finish without the shard.
- Let the watermark pass such groups and list them in the logon. The list has only the groups that
  were open when the peer died, and no promise weakens. This one was chosen.

**A restarted venue cannot finish with the shard alone.** It counts only in the full set, so for a
group with a COMMIT decision and no outcome it also needs one peer that has not restarted, or all
peers. This is the price of distrusting every disk, and it stays.

## What the models showed

- A ReadIndex is not enough for the first replay page. A group can be settled by commands that are
  proposed but not applied, so the page must follow them through the log (`PAGE_BYPASSES_LOG`).
- A mutant that kept a venue's acknowledgements across its restart was expected to fail, and held in
  81,865 states. An acknowledgement counts only after OUTCOME is proposed, so the page that follows
  it in the log has the fills anyway. The epoch is what matters: without it, a dead process's
  acknowledgement can arrive after the page.
- A venue that lost its lock can answer ballots with no durable state (`EMPTY_DISK=1`).

## Cost of the normal path

One run of a throwaway driver: 5 million hot-venue groups of the reference shape, one fill per leg,
trivial books, a real file log, JDK 17 with the serial collector, on a shared 32-core machine under other load.

| | Measured |
|---|---|
| Participant thread CPU per group, RESERVE and CONFIRM | 1.07 to 1.50 µs (2.26 in the first million) |
| Ledger bytes per group | 45.3 |
| `LedgerReader`, one thread | 2.0 to 2.6 million events/s |

The budget was 65 bytes (230 million venue-groups in 15 GB). The ledger has its own encoding of legs
and fills, and stores sequence numbers and times as differences. A UUID takes 17 of the 45 bytes.

## The same outage on real processes

In simulated time 3,000 groups took 180 ms, but `coordinator-down` took 1,194 ms and 3,352 throttle rejects. A ledger
timeline at a quarter of the size showed why: every lock was in doubt 100 ms after the kill, and hardly any ballot ended
in the next 100 ms. The venues were dialing each other and interpreting code that had never run. By then the first
retransmissions and rival ballots were due, and filled the peer sessions.

| Change | Reason |
|---|---|
| Up to 64 venues connect in advance | Each dialed all its peers at once, with TLS off loopback |
| The warm-up runs four outages | The first ballots were interpreted |
| A first attempt skips unreachable replicas | A proposer sent 12 messages to dead replicas for 5 to its peers |
| Each phase gets 200 ms before its retransmission | One timer of 100 to 200 ms covered both phases |
| A message counts until a later heartbeat is answered | A stalled venue read two windows at once, and rejected the second |
| A proposer passes on an outcome that it adopts | With three venues, the third waited 350 ms for its own query |

The longest lock at 35,000 groups/s with 10 venues, on one 8-core virtual machine. The first two rows alternated.
The first four changes were not timed one by one.

| | Longest lock, ms | Throttle rejects | Retransmitted ballots |
|---|---|---|---|
| Before | 860, 723, 635, 605 | 53, 0, 0, 0 | 380, 1,275, 613, 776 |
| The first four changes | 664, 474, 335, 588 | 406, 0, 0, 0 | 0 |
| With the heartbeat, and unrelated speed-ups | 590, 276, 417 | 0 | 0 |

At full size, on a 32-core machine that was overloaded before the kill, the target of 550 ms was met once in four runs.
The longest lock covers the whole run, so in the third row it came from the overload or the restart.

| | Committed/s before the kill | From the kill until no lot is locked | Longest lock | Throttle rejects | Retransmitted |
|---|---|---|---|---|---|
| Before | 128,000 | At most 860 ms | 860 ms | 0 | 8,315 |
| All changes | 76,000 | At most 470 ms | 519 ms | 0 | 0 |
| All changes | 62,000 | At most 370 ms | 803 ms | 0 | 0 |
| All changes | 71,000 | At most 550 ms | 868 ms | 0 | 57 |
| All changes | 60,000 | At most 350 ms | 676 ms | 0 | 0 |

## A backoff that outlived its cause

One seed in 20,000 left a lock open past TTL + 2 s. Its venue had been preempted several times on a bad network, so its
backoff had grown past 2 s. Then the network healed and the rival died. The growth exists for round trips above
700 ms, so it now counts round trips: the backoff is constant, and repeated preemptions require more probes in a row.
With 400 ms of extra delay, `CoordinatorDownTest` ends after 13,082 ms in place of 11,839.
