"""After an ordinary restart of all nodes with one dead venue, the other venue's lock ends within TTL + 2 s.

Exits with 1 if it does not. --control keeps the venue alive.
"""

from __future__ import annotations

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "testing/known-issues/known"))

from support import NODES, Cluster, create_group, require, run_test, wait_until

TTL_S = 10


def test_lock_after_restart(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher, "--lock-ttl-ms", str(TTL_S * 1000)) as cluster:
        cluster.start_all()
        cluster.commit_group("C0", "before")
        cluster.send_signal("V00", signal.SIGSTOP)
        cluster.submit_in_background("C0", create_group("basket"))
        cluster.wait_for_locks("V01")
        start_s = time.monotonic()
        cluster.kill_processes(NODES if is_control else NODES + ["V00"])
        if is_control:
            cluster.send_signal("V00", signal.SIGCONT)
        cluster.start_processes(NODES)
        wait_until(lambda: cluster.is_ready("C0"), TTL_S)
        require(time.monotonic() - start_s < TTL_S, "the nodes were not ready within the TTL")

        has_ended = wait_until(lambda: cluster.read_metric("V01", "locked_lots") == 0, 30)
        duration_s = time.monotonic() - start_s
        return (
            duration_s > TTL_S + 2,
            f"V01 ends its lock within {TTL_S + 2} s",
            f"the lock {'ended' if has_ended else 'was still open'} after {duration_s:.1f} s",
        )


if __name__ == "__main__":
    run_test(test_lock_after_restart)
