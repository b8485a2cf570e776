# A copy of a keyed `PUT /v1/kill-switch` restored a lifted halt

- **Found by** a model that resent a PUT after its 504, once the halt had been lifted.
- **Symptom.** The copy got 200 and halted every shard, and the history ended with "off".
- **Cause.** The failed call had missed a shard and its second round, so those requests were new to the shards. The second
  round also wrote no history.
- **Fix.** A call with a key first asks the shards whether they know it. If one does and its switch is off, the call fails with
  CONFLICT and sends no "on". A second round that turns a switch on is in the history.
- **Cost.** One more round trip for a PUT with a key, and 1 s if a shard has no leader. If every shard that knows the key is
  silent for that long, the copy halts, which is the safe direction.
- **Tests.** `LeglockClientTest.keyOfALiftedHaltSendsNoOn`, `AdmissionTest.readNamesTheHaltOfACallAndTheHistoryListsEachOn`.
