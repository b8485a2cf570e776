# Bounds on the size of messages

Pages were bounded by counts, and the simulator's ten price levels hid that a group can have any number of fills. Replays,
archive transfers and the feed then [exceeded their frames](bugs/pages-exceed-frame.md), and one outcome
[stopped its node](bugs/oversized-outcome-stops-nodes.md).

| Option | Result |
|---|---|
| Larger frames alone | Rejected: a page of 24 MB, built on the lane's thread, already caused elections. |
| Merge the fills of one price | Rejected: it changes the fills that venues report, and bounds nothing. |
| Split any message across frames | Not built: a lane would still build the whole message. |
| Bound a group, and end each page at a byte count | Chosen. A page exceeds its target by at most one group. |

A frame from a coordinator holds 64 MiB, one from a venue 16 MiB, and one from a client 32 KiB. These are the messages of the
commit protocol that can grow. The sizes are computed from the encodings.

| Message | Grows with | Bound |
|---|---|---|
| `Vote`, `Execution`, `SubmitReply`, `StatusReply` | Fills | 10,000 fills for a leg, so under 3 MiB |
| `ArchivePage`, `FeedPage`, the groups of a `RecoveryReply` | Fills, history | 256 KiB and one group |
| `ReplayPage` | Fills, history, dates | 512 KiB and one group, 4,096 aborted sequence numbers, and 3 bytes for each of at most 36,525 dropped dates |
| A leader's log entry | Fills, load | 256 KiB and one command |
| A Raft append | Entries | 256 KiB and one entry |
| A shard snapshot | Open groups, halts, dates | 32 MiB of fills and one vote; 32,768 rows of about 200 bytes and 256 of fills; 10,000 halt calls and changes; the two rows below |
| `HaltReply`, `ShardControls` | Accounts | About 10 bytes for each halted account, and 10,000 changes |
| `TradeDateReply`, a probe's progress | Dates | About 20 bytes for each of at most 36,525 dates |
| `Logon` | Open groups | 32,768 unsettled or pending sequence numbers, and the undecided ones |
| `Welcome`, `StartTerm` | Shards, venues | 4,096 of each |
| `MarketTableReply` | Accounts, instruments | 15 MiB |
| `RecoveryRequest` | Fills, halts, dates | Sent in fragments, of at most 63 MiB in all |

## What is not bounded

- A snapshot is one frame. Each part is bounded, but their sum can exceed 64 MiB if a shard has 24 MiB of groups that a recovery
  completed, and is also at its limits of open fills and open groups.
- The 32 MiB of open fills count for each shard, not for the node.
- An outcome above 32 MiB, which only an earlier release can have logged, is stored but cannot be sent to a client.
