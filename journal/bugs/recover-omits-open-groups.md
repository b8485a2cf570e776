# `recover` printed no finding for committed groups that then ended as aborted

- **Found by:** a model that tested recovery. With old nodes and an old copy of a lost ledger, three committed groups read ABORTED, and no finding named them.
- **Cause:** `recover` reported only outcomes that it stored. A group that is open in the old log, and whose verdict no ledger has, is left to the protocol.
  If all its venues have lost their disks, none can report the execution, so it aborts.
- **Fix:** After loading, each group that is still open and has only incomplete ledgers gets the finding `left open; unknown: whether they executed`.
  One intact venue is enough to end a group correctly, so those get none.
- **Not fixable:** The outcome itself, which no input has.
- **Cost:** One lookup of the open groups. With current nodes, a group that was in flight at a lost venue gets the finding too.
- **Test:** `ClusterRecoveryTest.reportsAGroupThatStaysOpenWithOnlyIncompleteLedgers`.
