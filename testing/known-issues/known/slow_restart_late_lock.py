"""A venue that restarts with little CPU ends its locks after the 10 s that the checker allows for a restart.

Busy processes on the venue's only core replace the steal time and the TLS handshakes of 300 machines.
--control starts none, and gives the venue every core.
"""

from __future__ import annotations

import os
import subprocess
import sys
import time

from support import NODES, Cluster, create_group, require, run_test, wait_until

LOCK_TTL_S = 2
RESTART_ALLOWANCE_S = 10
BUSY_PROCESS_COUNT = 6


def test_lock_after_slow_restart(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher, "--fault-control", "--lock-ttl-ms", str(LOCK_TTL_S * 1000)) as cluster:
        cluster.start_all()
        cluster.commit_group("C0", "before")

        # The lock stays open, because V01 cannot vote.
        cluster.block_links("V01", outbound=NODES)
        cluster.submit_in_background("C0", create_group("basket"))
        cluster.wait_for_locks("V00")
        time.sleep(0.3)
        cluster.kill_process("V00")
        cluster.block_links("V01")
        require(cluster.list_events("V00", "basket") == ["RESERVED"], "V00 has no open lock")

        def is_lock_final() -> bool:
            return cluster.is_ready("V00") and cluster.read_metric("V00", "locks_open") == 0

        all_cores = os.sched_getaffinity(0)
        busy_processes = []
        try:
            if not is_control:
                os.sched_setaffinity(0, {max(all_cores)})
                command = [sys.executable, "-c", "while True: pass"]
                busy_processes = [subprocess.Popen(command) for _ in range(BUSY_PROCESS_COUNT)]
            cluster.start_process("V00")
            os.sched_setaffinity(0, all_cores)
            is_in_time = wait_until(is_lock_final, RESTART_ALLOWANCE_S + 2)
        finally:
            for process in busy_processes:
                process.kill()
                process.wait()

        require(wait_until(is_lock_final, 60), "V00 did not end its lock on an idle core")
        observed = f"in time: {is_in_time}; events: {cluster.list_events('V00', 'basket')}"
        return not is_in_time, f"the lock ends within {RESTART_ALLOWANCE_S} s + 2 s of the restart", observed


if __name__ == "__main__":
    run_test(test_lock_after_slow_restart)
