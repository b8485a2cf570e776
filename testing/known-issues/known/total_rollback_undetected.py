"""A rollback of all nodes and venues is not detected.

--control restarts them on their current disks.
"""

from __future__ import annotations

import time

from support import Cluster, create_group, get_result, run_test


def test_total_rollback(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher) as cluster:
        cluster.start_all()
        names = cluster.list_names()
        cluster.commit_group("C0", "before")
        time.sleep(1.5)
        cluster.copy_disks(names, "old")
        outcome = cluster.commit_group("C0", "basket")
        time.sleep(1.5)
        cluster.kill_processes(names)
        if not is_control:
            cluster.restore_disks(names, "old")
        cluster.start_processes(names)
        cluster.wait_until_ready(30)

        result = get_result(cluster.read_group("C0", outcome["id"]))
        status, repeated = cluster.submit_group("C0", create_group(outcome["id"]))
        has_new_outcome = status == 200 and repeated != outcome
        exit_code = cluster.run_command("cluster", "status").returncode
        return (
            result == "NOT_FOUND" or has_new_outcome,
            "the first outcome, or an error",
            f"read: {result}; the resubmission ran again: {has_new_outcome}; `cluster status` exits with {exit_code}",
        )


if __name__ == "__main__":
    run_test(test_total_rollback)
