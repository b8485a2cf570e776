"""Zeros over the last frames of every lane log read as a torn write, and ABORTED becomes COMMITTED.

--control leaves the logs intact.
"""

from __future__ import annotations

import os
import time

from support import NODES, Cluster, create_group, get_result, require, run_test


def test_zeroed_tails(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher, "--fault-control", "--lock-ttl-ms", "300") as cluster:
        cluster.start_all()
        cluster.commit_group("C0", "before")
        time.sleep(1.5)
        paths = [max((cluster.get_data_directory(node) / "log-0").glob("*.log")) for node in NODES]
        old_contents = [path.read_bytes() for path in paths]

        for node in NODES:
            cluster.block_links(node, outbound=["V00", "V01"])
        reply = cluster.submit_group("C0", create_group("basket"))
        require(get_result(reply) == "ABORTED", f"the submission returned {reply}")
        time.sleep(5)
        cluster.kill_processes(NODES)
        for path, old_content in zip(paths, [] if is_control else old_contents):
            content = path.read_bytes().rstrip(b"\0")
            offset = len(os.path.commonprefix([old_content, content]))
            with path.open("r+b") as file:
                file.seek(offset)
                print("zeroed bytes:", file.write(bytes(len(content) - offset)))
        cluster.start_processes(NODES)
        cluster.wait_until_ready(30)

        result = get_result(cluster.read_group("C0", "basket"))
        second_result = get_result(cluster.submit_group("C0", create_group("basket")))
        exit_code = cluster.run_command("cluster", "status").returncode
        return (
            result == "NOT_FOUND" or second_result == "COMMITTED",
            "ABORTED or SHARD_STOPPED",
            f"read: {result}; resubmission: {second_result}; `cluster status` exits with {exit_code}",
        )


if __name__ == "__main__":
    run_test(test_zeroed_tails)
