"""With the coordinators dead, a restarted venue keeps a lock that its running peers have ended.

One group commits and one aborts. --control does not restart the venue. --early-kill kills the coordinators before
the peers' watermarks pass the groups.
"""

from __future__ import annotations

import signal
import sys
import time

from support import FINAL_EVENTS, NODES, Cluster, create_group, get_result, require, run_test, wait_until

LOCK_TTL_S = 5
OBSERVATION_S = 20
GROUP_IDS = ["committed", "aborted"]
VENUES = ["V00", "V01", "V02"]


def test_restarted_venue(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher, "--fault-control", "--venues", "3", "--lock-ttl-ms", str(LOCK_TTL_S * 1000)) as cluster:
        cluster.start_all()
        cluster.commit_group("C0", "before", VENUES)
        time.sleep(1.5)

        # V01 votes and then misses the CONFIRM and the RELEASE. The pause of V02 delays the decisions until then.
        groups = [create_group(group_id, VENUES) for group_id in GROUP_IDS]
        groups[1]["legs"][2]["limitPrice"] = "1.00"
        cluster.send_signal("V02", signal.SIGSTOP)
        replies = [cluster.submit_in_background("C0", group) for group in groups]
        cluster.wait_for_locks("V00", 2)
        cluster.wait_for_locks("V01", 2)
        cluster.block_links("V01", inbound=NODES)
        cluster.send_signal("V02", signal.SIGCONT)
        results = [get_result(reply.result()) for reply in replies]
        require(results == ["COMMITTED", "ABORTED"], f"the submissions returned {results}")
        if not is_control:
            cluster.kill_process("V01")
        if "--early-kill" not in sys.argv:
            time.sleep(1.5)
        cluster.kill_processes(NODES)
        if not is_control:
            cluster.start_processes(["V01"])
        time.sleep(LOCK_TTL_S if is_control else 2)

        events = {group_id: cluster.list_events("V01", group_id) for group_id in GROUP_IDS}
        print("V00:", {group_id: cluster.list_events("V00", group_id) for group_id in GROUP_IDS})
        print("V01 at the deadline:", events)
        if not all(FINAL_EVENTS.intersection(names) for names in events.values()):
            time.sleep(OBSERVATION_S)
            events = {group_id: cluster.list_events("V01", group_id) for group_id in GROUP_IDS}
        has_bug = not all(FINAL_EVENTS.intersection(names) for names in events.values())
        if has_bug:
            print(f"overdue_locks at V01, {OBSERVATION_S} s later:", cluster.read_metric("V01", "overdue_locks"))
            cluster.start_processes(NODES)
            wait_until(lambda: cluster.read_metric("V01", "overdue_locks") == 0, 30)
            print("V01 after the coordinators return:", cluster.list_events("V01", "aborted"))
        return has_bug, "V01 ends both locks without a coordinator", f"V01: {events}"


if __name__ == "__main__":
    run_test(test_restarted_venue)
