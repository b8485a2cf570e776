"""After a rollback of all replicas, a group is executed at one venue and released at another.

--control restarts the replicas on their current disks.
"""

from __future__ import annotations

import signal
import time

from support import NODES, Cluster, create_group, get_result, require, run_test, wait_until


def test_group_after_rollback(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher, "--fault-control", "--lock-ttl-ms", "8000") as cluster:
        cluster.start_all()
        cluster.commit_group("C0", "before")
        time.sleep(1.5)

        # The copy has the BEGIN and no decision, because the paused V00 has not voted.
        cluster.send_signal("V00", signal.SIGSTOP)
        reply = cluster.submit_in_background("C0", create_group("basket"))
        cluster.wait_for_locks("V01")
        time.sleep(0.3)
        cluster.copy_disks(NODES, "old")
        cluster.block_links("V01", inbound=NODES + ["V00"])
        cluster.send_signal("V00", signal.SIGCONT)
        require(get_result(reply.result()) == "COMMITTED", f"the submission returned {reply.result()}")

        cluster.send_signal("V00", signal.SIGSTOP)
        cluster.kill_processes(NODES)
        if not is_control:
            cluster.restore_disks(NODES, "old")
        cluster.block_links("V01")
        cluster.start_processes(NODES)
        wait_until(lambda: cluster.read_metric("V01", "locked_lots") == 0, 25)
        wait_until(lambda: cluster.read_group("C0", "basket")[0] == 200, 10)
        result = get_result(cluster.read_group("C0", "basket"))
        cluster.send_signal("V00", signal.SIGCONT)
        time.sleep(5)
        print("status after V00 resumes:", get_result(cluster.read_group("C0", "basket")))
        print(cluster.describe_status())

        events = {venue: cluster.list_events(venue, "basket") for venue in ("V00", "V01")}
        has_bug = result == "ABORTED" or bool({"RELEASED", "EXPIRED"}.intersection(events["V01"]))
        return has_bug, "V01 never releases its leg of the COMMITTED group", f"status {result}; ledgers {events}"


if __name__ == "__main__":
    run_test(test_group_after_rollback)
