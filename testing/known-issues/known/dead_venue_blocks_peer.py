"""With the coordinators and one venue dead, the other venue keeps its locks.

V01 gets only a RESERVE for each of two groups. One has executed at V00, and V00 has voted no on the other.
--control does not kill V00.
"""

from __future__ import annotations

import signal
import time

from support import FINAL_EVENTS, NODES, Cluster, create_group, get_result, require, run_test, wait_until

LOCK_TTL_S = 4
OBSERVATION_S = 20
GROUP_IDS = ["committed", "aborted"]


def test_dead_venue(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher, "--fault-control", "--lock-ttl-ms", str(LOCK_TTL_S * 1000)) as cluster:
        cluster.start_all()
        cluster.commit_group("C0", "before")
        time.sleep(1.5)

        groups = [create_group(group_id) for group_id in GROUP_IDS]
        groups[1]["legs"][0]["limitPrice"] = "1.00"
        cluster.send_signal("V00", signal.SIGSTOP)
        replies = [cluster.submit_in_background("C0", group) for group in groups]
        cluster.wait_for_locks("V01", 2)
        cluster.block_links("V01", inbound=NODES)
        cluster.send_signal("V00", signal.SIGCONT)
        results = [get_result(reply.result()) for reply in replies]
        require(results == ["COMMITTED", "ABORTED"], f"the submissions returned {results}")
        cluster.kill_processes(NODES if is_control else NODES + ["V00"])
        cluster.block_links("V01")
        wait_s = LOCK_TTL_S + 1 if is_control else OBSERVATION_S
        time.sleep(wait_s)

        events = {group_id: cluster.list_events("V01", group_id) for group_id in GROUP_IDS}
        has_bug = not all(FINAL_EVENTS.intersection(names) for names in events.values())
        if has_bug and not is_control:
            cluster.start_processes(["V00"])
            time.sleep(10)
            print("10 s after V00 returns:", [cluster.list_events("V01", group_id) for group_id in GROUP_IDS])
            cluster.start_processes(NODES)
            wait_until(lambda: cluster.read_metric("V01", "overdue_locks") == 0, 30)
            print("after the coordinators return:", [cluster.list_events("V01", group_id) for group_id in GROUP_IDS])
        return has_bug, "V01 ends both locks within TTL + 2 s", f"V01 after {wait_s} s: {events}"


if __name__ == "__main__":
    run_test(test_dead_venue)
