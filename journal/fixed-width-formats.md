# Fixed-width messages between a leader and a venue

## Problem

At 635c7052 codecs took 5.5 of a leader's 15 µs a group, 1.5 of the hot engine's 5.9, and 1.2 of the 3.7 of its sockets' thread. A varint
has no fixed offset, so each reader parsed a whole message into objects, and each writer needed those objects.

## Layouts

RESERVE, VOTE, CONFIRM, RELEASE and RESOLVED start with the shard and the sequence number, and have fixed little-endian fields. A leg is
three words, a fill two, and an ID a header word and then whole words. Ledgers, archives and backups keep their varints.

| Question | Choice | Reason |
|---|---|---|
| A leg's index in RESERVE | A bit mask in the header | The leg's three words are then those of SUBMIT. The legs must ascend, as they always did. |
| A fill's quantity | 32 bits, saturating | A valid one is at most 10^9. Truncation would have turned 2^32 + 7 lots into a valid 7. |
| A fill's units | Not in VOTE | Venues never set them. |
| Text IDs | Padded with zeros, which the reader checks | Equal IDs have equal words. |
| The refusal of a no vote | After the fills, and only then | A yes vote has 8 bytes fewer. |
| Records | Kept, and encoded through the views | Tests and rare paths stay readable, and each layout has one copy. |

| Bytes, without framing | Varints | Fixed |
|---|---|---|
| RESERVE with one leg, a UUID and two venues | 40 | 84 |
| Yes vote with one fill | 13 | 37 |
| CONFIRM | 4 | 12 |

## Own gain

`experiments/venue-engine/EngineBenchmark`, 41 alternating rounds in one JVM, on 4 cores of a shared EPYC host. Two JVMs:

| Build | Ratio to 635c7052 (3.0 µs a group) | Bytes allocated a group |
|---|---|---|
| 635c7052 | 1 | 1,180 |
| Only the new layouts | 0.96, 0.99 | 1,537 |

**The layouts alone gain nothing,** and allocate more, because a record now encodes through a temporary view. They pay once the callers
stop building records; see [the venue's steps](batch-venue.md).
