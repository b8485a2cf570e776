# A burst of connections halted a node

**Found by** a model that tested the operator's controls.

**Symptom.** With `ulimit -n` 4,096 and 3,000 idle HTTP connections, 3,000 more arrived during a pause. The node then halted at
its next file with "Too many open files".

**Cause.** The HTTP and FIX listeners accepted their whole queue at once. Each socket was counted, and another evicted, only later
on another event loop.

**Fix.** `AcceptThrottle` counts a socket as it is accepted, and accepts at most a 32nd of the budget at once. While the count is a
whole batch over the budget, it takes one socket every 50 ms. Stopping altogether was rejected on paper: nodes' connections are
never evicted, so the listener could stay closed. The binary listener already accepts 16 at a time, and counts them on the same loop.

**Cost.** At the descriptor budget, a burst waits longer in the kernel's accept queue.

**Test.** `ConnectionBurstTest` in `libraries/runtime` runs a server under `prlimit`.
