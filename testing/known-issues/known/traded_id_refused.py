"""A node without a quorum refuses an ID that has traded.

--control keeps the quorum.
"""

from __future__ import annotations

from support import Cluster, create_group, get_result, run_test


def test_refusal(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher) as cluster:
        cluster.start_all()
        cluster.kill_process("C2")
        group_id = cluster.commit_group("C0", "basket")["id"]
        if not is_control:
            cluster.kill_processes(["C0", "C1"])
        cluster.start_processes(["C2"])
        cluster.wait_until_ready(20 if is_control else 3)

        reply = cluster.submit_group("C2", create_group(group_id))
        observed = f"{reply[0]} {get_result(reply)}, lookedUp={reply[1].get('lookedUp')}: {reply[1].get('detail')}"
        return reply[0] in (429, 503), "COMMITTED or UNKNOWN", observed


if __name__ == "__main__":
    run_test(test_refusal)
