# How long the checks take

`.ci/run` took 12.5 minutes on 32 cores, and used about one of them. The real-process tests of `cli` took 6:22, and the
simulation's mutants 102 s.

`./test` now runs one job for each four cores: Maven modules, `cli` test classes, mutants and fuzz targets. The simulation
tests use the parallel collector with a 768 MiB young generation. No test's seeds, counts or assertions changed. These were
timed together, with dependencies already downloaded:

| Machine | At 8e5d6c6 | `cli` | Mutants |
|---|---|---|---|
| 8 vCPUs | 339 s | 3:17 | 45 s |
| 2 vCPUs, 8 GiB | 799 s | 8:11 | 69 s |

Parallel clusters could pick the same free ports before either bound them, so `PortAllocator` reserves each TCP port by
binding the UDP port of the same number.

Adding a gateway process with a 2 GiB heap to the benchmark's test made the kernel kill Maven on the 8 GiB machine. Test
servers no longer pre-touch their heaps.

With more tests, the checks take 419 s on 8 vCPUs at 72932f1, and took 879 s on 2 shortly before it.
