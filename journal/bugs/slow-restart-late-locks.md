# A restarted venue ended its locks seconds after it listened

- **Found by:** a model that ran the [power-loss test on 300 machines](../peak-through-faults.md#300-machines-again-p3-failed-again).
- **Symptom:** on one core, a venue's last restored lock ended 2.5 to 12.6 s after the venue listened.
- **Cause, by counting:** a restored lock needs one replay page, one inquiry and at most one ballot. Their timers add up to less
  than 1 s. With 12 nodes and 90 shards, every lock of two venues on one core each ended 0.8 s after its venue listened. The rest
  grows with the TLS handshakes, which share the core and [take 1.1 s for 90 peers and 2.3 s for 293](../handshakes.md) when it is
  idle. The 300 machines were loaded and were not profiled, so this is an inference. The venue caused half of
  its handshakes with nodes itself. After 250 ms it relayed all 90 replay requests through both followers of each shard, four times a
  second, although it was only busy. Each leader then also sent its logons through those followers.
- **Fix:** while leaders keep sending their first pages, only a shard with a restored lock is asked through its followers. With
  20 such shards, that leaves at most 130 of 180 handshakes with nodes, and 130 of 270 requests in each round.
- **Cost:** a shard with no restored lock, whose leader the venue cannot reach, replays up to 0.5 s after the other shards.
- **Not fixed:** the 90 leaders still connect at once, and the venue accepts them in any order. Its time to listen, 5.9 to 18.3 s in
  that test, is unchanged, and two of the eight venues would have failed for that alone. So that test probably still fails.
- **Test:** `ReplaySchedulerTest` counts the followers. The gain in seconds was not measured. The expected failure
  `slow_restart_late_lock` restarts one venue on a seventh of a core. It shows the late lock, but has none of the 300 machines' handshakes.

## The test on one machine

```sh
python3 experiments/power-loss/run_power_loss.py ./leglock
```

It starts 60 nodes, 30 shards and 66 venues with TLS, and kills eight venues and every replica of one shard under load. Each
restarts on a core of its own. The audit has the default limits. It needs about 32 idle cores and 64 GB.

On a busy machine it ran only with 9 nodes, 4 shards, 6 venues and 400 groups/s, and passed. Two venues listened after 3.7 s,
and ended the locks of running shards 0.5 to 0.6 s later. The others ended at 5.6 s, once their shard was back.

At its default size on an idle machine, `5ee5785d` ran it once. The audit found no violation in 209,324 groups, and excused 80 locks
of up to 14.7 s. Only 25% of the groups committed. `784e637b` was not run, so this shows no gain.

It does not show:

- 293 peers. A venue has a third of the nodes' handshakes.
- The machines' steal, their network tunnels on the server's core, and a cold page cache.
- A real power loss. SIGKILL keeps unsynced writes, and closes the sockets at once.
- Destroyed nodes, and 12,000 groups/s.
