# Releasing a lock at its TTL

The obvious design has each venue release a lock when its TTL ends, and has the coordinator stop
deciding COMMIT a safety margin earlier. It needs no ballots and no links between venues. This entry
counts what it breaks.

The variant exists only as source patches in `ReleaseAtTtlTest`. It ran under the simulation's
faults for seeds 0 to 299, whose TTLs are 25, 50 and 200 ms:

```
mvn test -pl simulation -am -Dtest=ReleaseAtTtlTest -DseedCount=300 -DmarginPercents=0,20,40,60,80
```

A group is broken if one venue executed it and another released it.

| Margin, of the TTL | At a 50 ms TTL | Groups with an execution | Broken | |
|---|---|---|---|---|
| 0% | 0 ms | 14,262 | 1,789 | 12.5% |
| 20% | 10 ms | 14,013 | 1,652 | 11.8% |
| 40% | 20 ms | 13,481 | 1,462 | 10.8% |
| 60% | 30 ms | 12,815 | 1,420 | 11.1% |
| 80% | 40 ms | 10,717 | 1,078 | 10.1% |

The product breaks none: see the [simulation's invariants](../docs/simulation.md#invariants).

The widest margin gives up a quarter of the executions and barely lowers the share that breaks. A
margin covers a CONFIRM that is a little late. It does nothing for one that is lost, or that waits
out a failover, a pause or a partition, or for a venue whose clock steps.

These are not production rates. The simulation injects several faults a second, and many seeds lose
or delay CONFIRM on purpose. What the table shows is that no margin brings the count near zero.
