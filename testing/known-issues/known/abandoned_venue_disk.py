"""A venue accepts its disk from an abandoned history, and its ledger then lacks committed trades.

--control restarts the venue on its current disk.
"""

from __future__ import annotations

import time

from support import Cluster, create_group, require, run_test


def store_outcomes(cluster: Cluster, prefix: str, outcome_count: int) -> None:
    """Advances the shard's sequence number with groups that avoid V01."""
    for batch in range(200):
        groups = [create_group(f"{prefix}-{batch}-{index}", ["V00", "V02"]) for index in range(50)]
        outcome_count -= sum(status == 200 for status, _ in cluster.submit_groups("C0", groups))
        if outcome_count <= 0:
            break
    require(outcome_count <= 0, f"{outcome_count} groups with prefix {prefix} got no outcome")
    time.sleep(2)


def test_abandoned_venue_disk(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher, "--venues", "3") as cluster:
        cluster.start_all()
        names = cluster.list_names()
        cluster.commit_group("C0", "before")
        time.sleep(2)
        cluster.copy_disks(names, "old")
        abandoned_id = cluster.commit_group("C0", "abandoned")["id"]
        store_outcomes(cluster, "first", 1100)
        cluster.kill_processes(names)
        cluster.copy_disks(["V01"], "abandoned")

        cluster.restore_disks(names, "old")
        cluster.start_all()
        current_id = cluster.commit_group("C0", "current")["id"]
        store_outcomes(cluster, "second", 1300)
        cluster.kill_process("V01")
        if not is_control:
            cluster.restore_disks(["V01"], "abandoned")
        cluster.start_process("V01")
        is_ready = cluster.wait_until_ready(30)
        time.sleep(3)

        exit_code = cluster.run_command("cluster", "status").returncode
        events = {venue: cluster.list_events(venue, current_id) for venue in ("V00", "V01")}
        abandoned_events = {venue: cluster.list_events(venue, abandoned_id) for venue in ("V00", "V01")}
        return (
            is_ready and exit_code == 0 and "EXECUTED" not in events["V01"],
            "V01 has every committed trade, or the cluster is not healthy",
            f"`cluster status` exits with {exit_code}; {current_id}: {events}; {abandoned_id}: {abandoned_events}",
        )


if __name__ == "__main__":
    run_test(test_abandoned_venue_disk)
