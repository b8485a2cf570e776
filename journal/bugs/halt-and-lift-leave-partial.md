# A `PUT` and a concurrent `DELETE` left only some shards halted

- **Found by:** a model that tested the HTTP API.
- **Symptom:** In about 1 of 200 rounds both got 200, and the switch stayed on at some shards, under the lifted `haltId`.
- **Cause:** The lift and the second round of the halt arrived in different orders at different shards.
- **Fix:** A lift records its ID as a call, so a later second round is a duplicate. It also raises the leader's last ID, so a
  first round that it overtook gets a higher one, which then halts every shard.
- **Limits:** A new leader does not know the raised ID, and a lift by time, as in `kill-switch off`, has no ID to record. Such a race
  can still leave a partial halt, which the status and `GET` name, and a repeated lift ends.
- **Regression of that fix:** A lift with an arbitrary high ID, such as `Long.MAX_VALUE`, made later IDs overflow. Only an ID within
  2^20 of the last one now raises it (`AdmissionTest.liftWithAnArbitraryHighIdDoesNotRaiseLaterIds`).
- **A third case, open:** A model that tested the fix lifted a second halt while the first one's second round was delayed. The first
  then stayed on at 2 of 6 shards (`liftOfALaterHaltThatOvertakesTheSecondRoundStaysInEffect`, expected to fail). Ignoring every second round
  below the highest lifted ID was not built: after a lift with a mistyped ID it could confirm a halt that a shard lacks, whereas this bug only stops trading.
- **Cost:** One of the 10,000 remembered calls for a lift that overtakes.
- **Tests:** `AdmissionTest.liftThatOvertakesTheSecondRoundOfItsHaltStaysInEffect` and `firstRoundThatALiftOvertakesGetsAHigherId`.
  `liftByTimeThatOvertakesTheSecondRoundStaysInEffect` is expected to fail.
