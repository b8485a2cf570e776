# Naming the cause of slow groups

**Problem.** With one slow venue or node, the page stayed "Healthy", and no metric had latency by venue.

| Option | Result |
|---|---|
| Split the stage histogram by venue | Not built. It samples one commit in 128 and only the last vote. A slow venue's groups abort, so they are never sampled, and at 60 groups/s a venue has no sample in most windows. |
| Time every vote at the leader | Not built. It adds work to the thread that is the bottleneck, and a late vote finds its group already removed. |
| The path surveys' probes | They run only after a symptom, so they are no steady source. |
| **Probes in each process, and the leaders' heartbeats** | Chosen. Five probes a second time each trading thread and read each log's last sync. They do not depend on groups, and each has one cause. Their CPU cost was not measured. |

A heartbeat's round trip includes the venue's thread and sync, so a slow disk also read as a slow network. The diagnosis subtracts both.
What all nodes measure to a venue is the venue's delay. What one node adds to every venue is that node's.

The limits are fractions of the lock TTL, since that decides whether a delay aborts groups. They are a judgement, and were not tuned. The mean covers 10 s, so a delay of
three times the limit raises the alert after 3.3 s, and one just above it after almost 10. The Prometheus rules use a minute.

The browser test slows the disk of a venue, and then that of a node. The attribution of threads and networks has only unit tests.
