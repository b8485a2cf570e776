# One unreadable sector of a group file stopped the node after every start

- **Found by:** a model that reviewed the storage code. Another showed it with injected read errors.
- **Symptom:** Each scrub met the sector, and the node exited, although other replicas had the records.
- **Cause:** Every `IOException` of the archive counted as a failed disk.
- **Fix:** After a read error, `UnreadablePages` reads each page once more, and returns zeros for one that fails again.
  No checksum accepts zeros, so records, headers and index runs take their existing paths of repair. The kernel cannot
  change a part of an unreadable page, so a write that fails there first overwrites the whole page. Any other failed
  write or sync still stops the node.
- **Rejected:** A short read would have ended the search for the last valid record behind a damaged header. Quarantining
  the file would copy all of it for one sector, and would hide records that only this replica has intact.
- **Cost:** An unreadable file of one page is quarantined and fetched again. A larger one with no readable page still stops
  the node, because the device may recover. So does a read error in a log or a marker at a start, or in the upgrade of an
  unlabelled group file. No real disk with a bad sector was tested.
- **Test:** `UnreadableFileTest.repairsEachUnreadablePage`.
