# A venue restored its locks with an empty instrument table

- **Found by** a model that tested the clients and markets.
- **Symptom.** A venue was killed during `markets apply`. After its restart, `restore` found no instrument.
- **Cause.** A process stores a config revision before it has fetched the revision's tables, and a missing table counts as empty.
- **Rejected fix.** Waiting for the table would keep a venue from answering its peers while the nodes are down.
- **Fix.** `VenueHost` keeps a copy of the last table that the books received, and opens them with it if the current one is missing.
- **Cost.** One more synced write of the table at each start and change.
- **Tests.** `StoredInstrumentsTest`, `VenueHostTest`.
