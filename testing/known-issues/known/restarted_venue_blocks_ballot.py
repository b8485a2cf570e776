"""With the coordinators dead, one venue's restart blocks the ballots of all venues of a group.

--control does not restart the venue.
"""

from __future__ import annotations

import time

from support import FINAL_EVENTS, NODES, Cluster, create_group, run_test, wait_until

LOCK_TTL_S = 4
OBSERVATION_S = 20
VENUES = ["V00", "V01"]


def test_ballot_after_restart(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher, "--fault-control", "--lock-ttl-ms", str(LOCK_TTL_S * 1000)) as cluster:
        cluster.start_all()
        cluster.commit_group("C0", "before")
        time.sleep(1.5)

        # The coordinators die before the vote of V00 arrives.
        cluster.block_links("V00", outbound=NODES)
        cluster.submit_in_background("C0", create_group("basket"))
        for venue in VENUES:
            cluster.wait_for_locks(venue)
        cluster.kill_processes(NODES)
        cluster.block_links("V00")
        time.sleep(0.5)
        if not is_control:
            cluster.kill_process("V01")
            cluster.start_processes(["V01"])
        wait_s = LOCK_TTL_S + 1 if is_control else OBSERVATION_S
        time.sleep(wait_s)

        events = {venue: cluster.list_events(venue, "basket") for venue in VENUES}
        has_bug = not all(FINAL_EVENTS.intersection(names) for names in events.values())
        if has_bug:
            print("overdue_locks:", [cluster.read_metric(venue, "overdue_locks") for venue in VENUES])
            cluster.start_processes(NODES)
            wait_until(lambda: not any(cluster.read_metric(venue, "overdue_locks") for venue in VENUES), 30)
            print("after the coordinators return:", [cluster.list_events(venue, "basket") for venue in VENUES])
        return has_bug, "both running venues end their locks within TTL + 2 s", f"after {wait_s} s: {events}"


if __name__ == "__main__":
    run_test(test_ballot_after_restart)
