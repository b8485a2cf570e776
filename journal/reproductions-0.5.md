# The reproductions of earlier bugs, run on 0.5.0

Models that did not write the product left 142 scripts, each of which shows one bug of 0.3.0 on real processes. 127 passed on 0.4.0.
They were run again after the redesign, six at a time on eight cores, each in its own network namespace. That took 36 minutes.

| Result | Scripts |
|---|---|
| Passed unchanged | 118 |
| The set-up failed once, and a rerun with fewer jobs passed | 3 |
| Showed a new bug, and passed after its fix | 2 |
| Passed on 0.4.0, and pass with an adapted set-up | 4 |
| An earlier fix or wire version breaks the set-up, and an adapted one passes | 6 |
| Fail, as [known issues](../docs/known-issues.md) of 0.4.0 too | 8 |
| The set-up fails as on 0.4.0: the venues take about 100 of the 450 locks that it needs | 1 |

## The two new bugs

- [A venue without recent traffic stopped the leader](bugs/idle-venue-stops-leader.md).
- [A restarted node never got its shard back](bugs/seed-connections-block-handover.md).

Both are in the path survey. The crash looked like a set-up that had missed its timing ("V01 took no lock"), and the script showed it only once it
printed the refused connection. So a failed set-up needs its cause before it is adapted, and the runner now collects stack traces from the servers' logs.

## What the redesign changed in set-ups

| Change | Adaptation |
|---|---|
| A command connects to any node's gateway | The proxy delays a request to any node, not only to the leader |
| A leader that cannot reach a venue hands over | Both followers get a full disk, so that it stays |
| Starts are paced, and a leader starts no group at a silent venue. Dropping all votes left 1,252 of 3,000 locks, against 2,458 on 0.4.0. | Votes are delayed instead, in two scripts. 0 of 5,416 locks were late, and the longest took TTL + 1.64 s (0.4.0: 0 of 5,665, and 1.69 s). |

Six of the ten adapted scripts were also run on 0.3.0, and each showed its bug there. The other four need the new wire format, a fault or a command that it lacks.

## Second run

After credit limits, roles and tags were added, the 92 shortest of the passing scripts ran again, five at a time. 90 passed. Two had no lock open at
their fault, and passed with two jobs. The only stack trace was that of a venue with broken books, which its script expects.

## Third run

All 142 ran on 83bbf006, five at a time, at load averages of 50 to 130. 132 passed, and the same nine did not.
The other was a third new bug, which the first run had missed: [`feed` failed on a slow link](bugs/feed-changes-gateway-on-slow-link.md). Its script passes after the fix.
