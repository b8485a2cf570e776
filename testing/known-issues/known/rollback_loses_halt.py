"""A rollback of all replicas silently loses a confirmed halt.

--control restarts the replicas on their current disks. --late-kill kills them 3 s after the halt instead of at once.
"""

from __future__ import annotations

import sys
import time

from support import NODES, Cluster, create_group, get_result, require, run_test


def test_halt_after_rollback(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher) as cluster:
        cluster.start_all()
        cluster.commit_group("C0", "before")
        time.sleep(1.5)
        cluster.copy_disks(NODES, "old")

        halt = cluster.send_request("C0", "PUT", "/v1/kill-switch")
        if "--late-kill" in sys.argv:
            time.sleep(3)
        cluster.kill_processes(NODES)
        require(halt[0] == 200, f"PUT /v1/kill-switch returned {halt}")
        if not is_control:
            cluster.restore_disks(NODES, "old")
        cluster.start_processes(NODES)
        cluster.wait_until_ready(20)

        halts = cluster.send_request("C0", "GET", "/v1/kill-switch")[1]
        result = get_result(cluster.submit_group("C0", create_group("after") | {"timeoutMs": 4000}))
        exit_code = cluster.run_command("cluster", "status").returncode
        return (
            result in ("COMMITTED", "ABORTED"),
            f"after the reply {halt[1]}, a new group gets HALTED or SHARD_STOPPED",
            f"{result}; kill switches {halts}; `cluster status` exits with {exit_code}",
        )


if __name__ == "__main__":
    run_test(test_halt_after_rollback)
