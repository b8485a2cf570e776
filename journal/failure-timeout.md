# The failure timeout

## Problem

A shard should commit again 75 ms after its leader is killed, and 200 ms after it falls silent. A group takes 30 to
45 ms of that, and a venue logon about 15. A follower counted six ticks of 25 ms, and an election needs the later of
two followers, so detection alone took about 142 ms.

## Simulated

Milliseconds from the fault until a new leader has applied its first entry: median / p99 of 500 seeds, 3 replicas,
a 3 ms round trip, syncs of 0 to 2 ms. Needless elections are counted over six runs of 30 minutes, loaded and idle, in
which each node loses 1, 5 or 15% of its time in bursts of 10 to 50 ms, and has a 30 ms pause and a 150 ms disk stall
every 5 s on average.

| Timeout | Kill | Pause | The leader receives nothing | Needless elections |
|---|---|---|---|---|
| Six ticks, before the [review's fixes](raft-core.md#review) | 14 / 21 | 153 / 163 | 229 / 350 | 0 |
| 125 ms from the last message | 13 / 19 | 136 / 139 | 198 / 211 | 0 |
| **100 ms** | 13 / 19 | 111 / 114 | 173 / 187 | 0 |
| 75 ms | 13 / 19 | 86 / 89 | 148 / 162 | 10 |

None of the ten came at 15%, where late timers lengthen the timeout. So such a machine also fails over later.

Sending vote requests during the candidate's sync gains one sync, 1 ms here. With five replicas and a paused leader
it raises the elections that need a second attempt from 27 to 61 in 3,000, at 70 ms each; on a fast network they fall
from 14 to 8, and three replicas have none. Postponing a campaign after granting a pre-vote gave 56, and was dropped.

## Real processes

One shard, 3 venues and 2,000 groups/s, on a 32-core machine with a load average of 30 to 70, so these figures show
only proportions. All runs passed the checker. Milliseconds from the signal to the first new commit, one run each:

| | 2 s pause | Kill |
|---|---|---|
| a92b405, Unix sockets | 207, 172, 182, 195, 195 | 56, 89, 59 |
| Now, TCP and TLS | 164, 137, 137, 126, 159 | 87, 86, 90 |

Five more runs had four kills each and temporary log lines. Seven of the 20 kills met 75 ms, and the range was 63 to 153.

| Step after a kill | ms |
|---|---|
| The connection closes | 25 to 62 |
| Election, and the first entry | 3 to 15 |
| Inheriting the open groups | 1 to 9 |
| Logon, and the first BEGIN | 8 to 33 |
| The first commit | 12 to 67 |

The largest part that is not the workload's is the kernel's: it frees a process's memory before it closes its sockets. A
test process with 1 GiB closed its socket after 154 to 226 ms with small pages, 7 ms with huge pages, and 1 ms without
that memory. A coordinator's heap has huge pages, but it has about 180 MiB besides.

`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` gave 28 to 46 and 25 to 31 ms until the close, and 25 to 30 with one arena.
The runs between them gave 44 to 62 and 32 to 41. The machine's load changed as much as that, so it was not adopted.
It is the next thing to measure on a quiet machine.
