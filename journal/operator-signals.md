# Misleading signals to operators

**Failover time.** It runs until every shard commits, so a dead venue that all groups use made a 30 ms pause read 10 s.
Omitting every failover that overlaps a venue fault would hide slow ones whenever one venue of 20 is down, and
subtracting the outage would invent a figure. So `failoverMs` stays as measured. It is left out of `maxFailoverMs` only
if a venue outage covers over half of it and commits did not resume during that outage.

**Exit code of `cluster status`.** It follows the printed verdict, also with `--wait`. Waiting for the alerts to clear
would never end after a recovery, where the kill switch keeps the commit ratio at 0 while traders retry.

**Prometheus.** One abort on an idle cluster fired `LeglockCommitRatioCritical` for two evaluations. The ratio alerts now
need five failures, as the operator page does.

**`load` on named markets.** Numbered draws are mapped onto the active accounts and instruments, so seeds on numbered
clusters are unchanged. One run on the README's cluster, beside other tests at a load average of 8
(`load scenarios/peak.yaml --rate 200 --duration 4 --set warmUpSeconds=2`): 976 of 985 committed, 9 aborted with
LEASE_EXPIRED, and `check` passed.
