# A halt and a concurrent lift left only some shards halted

- **Found by:** a model that tested the HTTP API, and one that tested the first fix.
- **Symptom:** In about 1 of 200 rounds a `PUT` and a `DELETE` both got 200, and the switch stayed on at some shards, under the lifted
  `haltId`. The same happened if the lift was of a later halt, was `kill-switch off`, or was followed by an election.
- **Cause:** The lift and a round of the halt arrived in different orders at different shards.
- **Fix:** A shard logs each lifted ID among its calls, and ignores a second round of that switch up to that ID. The lift also raises
  the leader's last ID, which a new leader recomputes from the calls. So a first round that it overtook gets a higher ID, which then halts every
  shard.
- **First fix:** It ignored only a second round with exactly the lifted ID, and kept the raised ID in the leader's memory.
- **Regression of that fix:** A lift with an arbitrary high ID, such as `Long.MAX_VALUE`, made later IDs overflow. Only an ID within
  2^20 of the last one raises it, or covers a second round.
- **Open:** A lift by time, as in `kill-switch off`, has no ID to record. Its race can still leave a partial halt, which the status and `GET` name,
  and a repeated lift ends. If it is made while a halt is arriving, the early shards lift that halt and the others refuse. The halt succeeds, and
  the lift fails. Its error said only that the switch stays on. It now says that other shards may be off.
- **Failed attempt at that:** Each shard returned the ID that it had lifted by time, and the client then sent a lift by the highest. A model that tested it
  delayed that second round after a partial halt. A later `PUT` got lower IDs at the shards that had missed that halt, and failed before its own second
  round, since other shards were down. The delayed round lifted it, and those shards traded. That is worse than a halt that stays on, so it was reverted.
- **Rejected:** Ignoring a second round after a lift by time. Another shard can refuse that lift because the halt reached it later. The second
  round must then restore the halt everywhere, or a halt that succeeded would leave shards trading.
- **Cost:** One of the 10,000 remembered calls for a lift by ID.
- **Tests:** The `AdmissionTest` cases from `liftThatOvertakesTheSecondRoundOfItsHaltStaysInEffect` on, of which the two `liftByTime` cases
  are expected to fail, and `LeglockClientTest.liftByTimeSendsNoLiftByIdWhichCouldEndALaterHalt`.
