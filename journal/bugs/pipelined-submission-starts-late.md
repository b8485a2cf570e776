# Pipelined HTTP submissions traded seconds after their timeout

- **Found by:** two models independently, which tested the clients and checked request histories.
- **Symptom:** submissions with `timeoutMs` 500 traded after 5 to 7 s, when they were pipelined behind a `PUT`, behind two reads,
  or behind 1,024 other requests during a pause.
- **Cause:** the timeout began when the handler ran, less the lateness of the event loops. Time behind a barrier and time under
  back pressure were not counted.
- **Rejected design:** date all input from the moment when reading stopped, until the socket is empty. A client that keeps 2,000
  requests open never empties the socket, so after 1 s everything would be refused.
- **Fix:** each request has the arrival time of its last bytes, and its deadline is absolute from there to the leader. `ReadGate`
  samples the socket's unread byte count after each read, and every 25 ms during a backlog. A sample proves that later bytes
  arrived later (`ArrivalClock`). If the gateway did not read a congested socket for 250 ms, the sender's socket may hold equally
  old requests, so the next 8 MiB keep the old time, until 100 ms after the congestion first ends.
  Open reads no longer stop the reading.
- **Failed attempt:** the first version waited for 100 ms without congestion. A model that tested it sent 40 KB every 70 ms, and
  had new requests refused for 15 s after one pause.
- **Limits:** a gateway cannot see time in the network or in a client's own queue. An event loop stall below 50 ms, formerly
  150 ms, can go unnoticed.
- **Cost:** two `ioctl` calls for each read, and 40 instead of 10 timer runs a second on each event loop; neither was measured.
  After a stall, some new requests of a congested connection are refused with `START_TIMEOUT`. Requests just after a
  stall were [refused early](start-timeout-comes-early.md).
- **Tests:** `HttpConnectionTest.timeUnderBackPressureCountsTowardTheStartTimeout`, `submissionDoesNotWaitForEarlierReads` and
  `ArrivalClockTest`.
