"""A node joins on a disk from an abandoned history that logged no outcome.

--control restarts the node on its current disk. --with-outcome adds an outcome to the entries that the disk lacks.
"""

from __future__ import annotations

import sys
import time

from support import Cluster, create_group, get_result, require, run_test, wait_until


def log_halts(cluster: Cluster, halt_count: int) -> None:
    """Appends entries that produce no outcome."""
    for _ in range(halt_count):
        reply = cluster.send_request("C0", "PUT", "/v1/kill-switch?account=A0001")
        require(reply[0] == 200, f"PUT /v1/kill-switch returned {reply}")
    time.sleep(1)


def read_term(cluster: Cluster) -> int:
    return int(cluster.send_request("C0", "GET", "/v1/node")[1]["shards"][0]["term"])


def test_abandoned_node_disk(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher) as cluster:
        cluster.start_all()
        names = cluster.list_names()
        cluster.commit_group("C0", "before")
        time.sleep(1.5)
        cluster.kill_processes(names)
        cluster.copy_disks(names, "old")

        # The two histories must have one term, which is usual for two starts from one copy.
        abandoned_terms: set[int] = set()
        for _ in range(5):
            cluster.restore_disks(names, "old")
            cluster.start_all()
            require(wait_until(lambda: cluster.list_shards()[0]["leader"] == "C0", 60, 1), "C0 is not the leader")
            term = read_term(cluster)
            if term in abandoned_terms:
                break
            log_halts(cluster, 10)
            abandoned_terms.add(term := read_term(cluster))
            cluster.kill_processes(names)
            cluster.copy_disks(["C1"], f"term-{term}")
        require(cluster.processes, f"no two starts had one term: {abandoned_terms}")
        if "--with-outcome" in sys.argv:
            cluster.commit_group("C0", "basket")
            time.sleep(0.3)
        halt = cluster.send_request("C0", "PUT", "/v1/kill-switch?account=A0007")
        require(halt[0] == 200, f"PUT /v1/kill-switch returned {halt}")
        # These entries use no sequence number, so that C1 is not behind the venues.
        for _ in range(30):
            cluster.send_request("C0", "DELETE", "/v1/kill-switch?account=A0002&haltId=1")
            cluster.send_request("C0", "GET", "/v1/kill-switch")
        require(read_term(cluster) == term, f"term {term} ended early")

        expected = "C1 does not join, or refuses a group of the halted account A0007"
        cluster.kill_process("C1")
        if not is_control:
            cluster.restore_disks(["C1"], f"term-{term}")
        cluster.start_process("C1")
        if not cluster.wait_until_ready(30):
            return False, expected, "C1 did not join"
        print("with leader C0:", get_result(cluster.submit_group("C1", create_group("first"))))
        cluster.set_placement(["C1", "C0", "C2"])
        require(wait_until(lambda: cluster.list_shards()[0]["leader"] == "C1", 60, 1), "C1 is not the leader")

        result = get_result(cluster.submit_group("C1", create_group("second")))
        time.sleep(3)
        print(cluster.describe_status())
        exit_code = cluster.run_command("cluster", "status").returncode
        return result == "COMMITTED", expected, f"with leader C1: {result}; `cluster status` exits with {exit_code}"


if __name__ == "__main__":
    run_test(test_abandoned_node_disk)
