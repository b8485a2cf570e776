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
