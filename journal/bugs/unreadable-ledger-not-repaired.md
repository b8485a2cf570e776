# A ledger segment with a read error was never repaired

- **Found by** a model that reviewed the [repair of damaged segments](ledger-damage-not-repaired.md).
- **Symptom.** With one unreadable sector in an ended segment, the venue logged `cannot repair` every 30 s, and commands that read
  the ledger failed without naming the file. It also blocked the repair of every other segment.
- **Cause.** The scrub counted a read error as damage, and the repair counted only a wrong checksum.
- **Fix.** The repair first replaces each ended segment that has a read error by a copy with zeros for its unreadable pages, and keeps
  the original in `corrupt-N`. The rest is the repair of a wrong checksum. A read error names its file.
- **Rejected.** Counting the error as damage in each read. A repair reads every segment two or three times, and a sector can fail in
  one read and not in the next. It would then omit executions that it took for stored, or add ones that it took for lost.
- **Cost.** A repair reads the ledger once more, and an unreadable segment leaves two `corrupt-N` directories. A segment of several pages
  of which none is readable stays, because the device may recover: delete it, and the venue rebuilds it. A read error in the last
  segment still stops a start. No real disk with a bad sector was tested.
- **Test.** `SegmentRepairTest`.
