# `feed` failed with NO_QUORUM on a slow link

**Symptom.** Over 10 Mbit/s, `feed` of 125,000 outcomes in 24 shards exited with 2 in three runs of three, after 43 to 58 MB. One earlier run had passed. 0.4.0 had fixed the same symptom.

**Cause, by reading.** A busy client leaves a gateway that is silent for 150 ms. A saturated link drops packets, and TCP's retransmission timeout is at least 200 ms.
The client then requested its 16 open pages again from another gateway, while the first still sent them, which caused the next loss.

**Fix.** A client that awaits only pages gives its gateway the 3 s that a page already had. A submission restores the short timeout. `GatewaySelectionTest` covers pages alone and a submission alone, but not both together.
Two runs of two then read every outcome, in 55 s.

**Cost.** A read of an uncached market table is a page too, so it also waits 3 s for a silent gateway.

**Left.** Those runs moved 63 and 64 MB, where the script expects 13. The equal sizes suggest the pages' encoding and not duplicates, but that was not checked.
