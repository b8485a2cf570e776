"""After a rollback of all replicas, an ID trades again while the venues that know it are down.

--control restarts the replicas on their current disks.
"""

from __future__ import annotations

import time

from support import NODES, Cluster, create_group, get_result, run_test


def test_id_after_rollback(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher, "--venues", "4") as cluster:
        cluster.start_all()
        cluster.commit_group("C0", "before", ["V00", "V01", "V02", "V03"])
        time.sleep(1.5)
        cluster.copy_disks(NODES, "old")

        # Every running venue would store a watermark above the next group within about 0.5 s.
        cluster.kill_processes(["V02", "V03"])
        group_id = cluster.commit_group("C0", "basket")["id"]
        time.sleep(1.5)
        cluster.kill_processes(NODES + ["V00", "V01"])
        if not is_control:
            cluster.restore_disks(NODES, "old")
        cluster.start_processes(NODES + ["V02", "V03"])

        time.sleep(6)
        feed = cluster.read_feed("C0")
        is_omitted = feed is not None and group_id not in [outcome["id"] for outcome in feed]
        result = get_result(cluster.submit_group("C0", create_group(group_id, ["V02", "V03"]) | {"timeoutMs": 4000}))
        time.sleep(0.5)
        venues = [venue for venue in ("V00", "V01", "V02", "V03") if "EXECUTED" in cluster.list_events(venue, group_id)]
        return (
            is_omitted or venues != ["V00", "V01"],
            "the ID executes only at V00 and V01, and no complete feed omits it",
            f"the second submission returned {result}; executed at {venues}; a feed with atEnd omits it: {is_omitted}",
        )


if __name__ == "__main__":
    run_test(test_id_after_rollback)
