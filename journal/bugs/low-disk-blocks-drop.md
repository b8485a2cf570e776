# A lagging replica on a nearly full disk never applied the drop that would free it

- **Found by:** a model that tested the storage.
- **Symptom:** With 254 MiB free, a replica that needed a snapshot kept a dropped date's file, and waited for ever with
  "no action is needed".
- **Cause:** The transfer waited for space, the snapshot for the transfer, and the drop for the snapshot.
- **Fix:** A transfer that waits for the disk asks the other replicas every 2 s which of its dates they have dropped,
  and drops those. Only a committed entry drops a date. The status names the disk as the reason for the wait.
- **Rejected:** Reading the drops from the pending snapshot misses a later drop, and a replica that is still opening.
- **Cost:** One small message for each date and replica every 2 s, only while the transfer waits.
- **Test:** `LowDiskTransferTest`.
