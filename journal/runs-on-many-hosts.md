# Runs on many hosts

A run on separate machines took a script with three steps on each host, a start time chosen in advance,
a fault record written afterwards and a fixed clock tolerance of 100 ms. It was too laborious to repeat, so the headline
came from one machine, and hid a commit ratio of 36 to 84% on eleven. Commit a92b405 has the scripts.

| Question | Rejected | Chosen |
|---|---|---|
| Who injects a fault? | The first host sends orders, which makes every `run` a remote agent that kills processes. | Every host runs the whole seeded schedule, and acts on its own processes. |
| Who is `busiest_leader`? | Each host asks the cluster. A host that asks after the kill sees the successor, and kills that too. | Hosts share what their own nodes lead at a barrier, then make the same draw. |
| Where does the config come from? | One prepared directory for each scenario, which `--set` would outdate. | Each host derives it, with tokens from one shared secret, and issues its own certificates. |
| How are clocks compared? | A tolerance of 100 ms, which blurs failover times and weakens P4 and P5. | Offsets from the fastest of 41 round trips, before and after the run. |

Targets on several hosts do not wait for each other between claiming a process and injecting, because
two faults that claim in opposite orders would deadlock. Each host records its own times instead.

## A run that hung

One run on separate machines [hung](network-roofline.md), and the next two found its port in use. Its own cause is
unknown. Reading the code showed that no barrier had a timeout, and that only TCP keepalive detected a silent
host. The kernel of a paused or blocked process answers keepalive probes.

Each cell is one run of three loopback hosts, with the time until the other two had exited. The new build had
`--host-timeout 10`. Every venue was paused at the signal in the first two rows.

| Fault in one host's `run` | `d788c7c1` | With heartbeats and phase timeouts |
|---|---|---|
| SIGSTOP under load | Still waiting after 180 s | 10.1 s |
| SIGTERM (old) or SIGINT (new) under load | 0.8 s, as "the stream is truncated" | 0.5 s |
| `faults.json` is a FIFO, so opening it blocks | Still waiting after 180 s | 49 s; the blocked host halted 20 s later |
| SIGKILL during start-up | Not run | 0.6 s |
| SIGSTOP in the last clock exchange; in the audit | Not run | 10.2 s; 10.0 s |

No run of the new build left a process or a listening port.

| Question | Rejected | Chosen |
|---|---|---|
| What bounds a host that is alive but blocked? | One timeout for every barrier. A host with no target waits at a fault's barrier for as long as the fault lasts. | A timeout for each phase, from the scenario |
| Who enforces it? | Each host. All would time out together, and blame themselves. | The first host, which knows who is missing. Its heartbeats cover the others. |
| Who writes to a link? | The caller, under the group's lock. A paused peer's full buffer would then block the report of its own failure. | A thread for each link |
| How long is the host timeout? | A few seconds. A false alarm on a starved one-core host costs a whole run. | 60 s |

Other changes came from reading, and have no figure of their own:

- A joining host gave up on "no route to host", and one `connect` could take two of its three minutes. It now retries,
  with 10 s for each attempt. Its retries slow from ten a second to one, and the window grows with the host count.
- The first host encoded a barrier's values once for each peer. It now encodes them once.
- The audit's transfer timeout was an hour. It now follows the length of the load.

One run of `peak-faults` with 100 loopback hosts on 8 cores (20 nodes, 12 venues, 48 checkers, 300 groups/s, 256 MiB
for each `run`) passed its audit of 18,645 groups in 132 s.

The procedure for lost machines was tried once on seven loopback hosts, with SIGKILL in place of a power loss: a node and a
venue restarted, a venue returned with an empty disk, and a node was destroyed. The audit of 23,716 groups passed.

## How hosts cooperate

- **Processes and faults.** Each host derives the same config and the same faults from the scenario,
  and acts only on its own processes. Hosts exchange times, states and results over TLS, and no
  commands. A fault with targets on several hosts has one record for each.
- **Clocks.** Before and after the run, each host measures its offset from the first over plain TCP.
  The audit corrects all times by it, and `clockToleranceMs` bounds the remaining error, including
  that of failover times. Ledgers that `--keep-data` keeps have uncorrected times.
- **Audit.** The first 48 hosts each [check a share](../docs/checker.md#runs-on-many-hosts) of the groups.
