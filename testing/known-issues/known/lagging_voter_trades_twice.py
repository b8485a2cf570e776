"""Two of three replicas return on old disks while the third lags and keeps running. A lost ID then trades again.

The venues that know the ID are down. --control also restarts the third replica, so the shard waits for them.
--empty gives the two replicas empty disks instead, for which the shard waits too.
"""

from __future__ import annotations

import shutil
import sys
import time

from support import Cluster, create_group, get_result, run_test, wait_until

LOST_NODES = ["C1", "C2"]
OBSERVATION_S = 15


def test_lost_id_with_lagging_voter(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher, "--fault-control", "--venues", "4") as cluster:
        cluster.start_all()
        cluster.commit_group("C0", "before")
        time.sleep(1)
        cluster.copy_disks(LOST_NODES, "old")
        cluster.block_links("C0", inbound=LOST_NODES, outbound=LOST_NODES)
        time.sleep(1.5)
        group_id = cluster.commit_group("C1", "lost")["id"]

        cluster.kill_processes([*LOST_NODES, "V00", "V01"])
        cluster.restore_disks(LOST_NODES, "old")
        if "--empty" in sys.argv:
            for name in LOST_NODES:
                shutil.rmtree(cluster.get_data_directory(name))
        cluster.block_links("C0")
        if is_control:
            cluster.kill_process("C0")
            cluster.start_processes(["C0"])
        cluster.start_processes(LOST_NODES)

        results = []

        def has_outcome() -> bool:
            results.append(get_result(cluster.submit_group("C0", create_group(group_id, ["V02", "V03"]))))
            return results[-1] in ("COMMITTED", "ABORTED")

        has_bug = wait_until(has_outcome, OBSERVATION_S, 0.3)
        return has_bug, f"{group_id} does not start again", f"results: {list(dict.fromkeys(results))}"


if __name__ == "__main__":
    run_test(test_lost_id_with_lagging_voter)
