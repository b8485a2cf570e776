# Deduplicating kill switch calls

[The audit](promise-audit.md) saw a `PUT` return halt ID N while the switch ended at N+1. Each attempt of `ON` assigned an ID,
so an attempt that a leader received after the answered one raised it. `AdmissionTest` delivers such attempts, also to a
later leader. The audit did not record attempts, so this path fits its recordings but is not proven to be their cause.
A late `ON` or `ON_WITH_ID` also restored a lifted halt.

| Option | Result |
|---|---|
| The client waits for its last attempt | Tried in `51490462`, and removed: attempts sent to different nodes arrive in any order. |
| The client reads the last ID and sends the next | Not built: concurrent calls would share an ID. |
| Call IDs in the leader's memory | Not built: a restart loses them, and the fault follows restarts. |
| Replicated call IDs | Chosen. It needs log command 18 and snapshot version 5, but no new message field. |

A shard keeps 10,000 calls. Three cases still halt again, which is the safe direction: a duplicate of an evicted call, a
request without a call ID, and a late first delivery to a shard after its call failed. A resent HTTP `PUT` is a distinct call,
unless it has [an idempotency key](bugs/delayed-put-restores-halt.md).
