"""V00 is rolled back with the nodes and stores a halt, so after `recover` it omits its leg of a group that V01 executed.

The control omits the halt.
"""

import time

from support import Cluster, create_group, list_executed_legs, run_script

VENUES = ["V00", "V01"]


def run_scenario(cluster: Cluster, is_control: bool) -> tuple[str, str, bool]:
    cluster.run_command("cluster", "up", *"--no-tls --venues 2 --shards 1 --lanes 1 --lock-ttl-ms 1000".split())
    names = cluster.list_names()
    cluster.submit_groups("C0", [create_group(f"early-{index}", VENUES) for index in range(5)])
    time.sleep(2)
    cluster.kill_processes()
    cluster.copy_data(names, "copy")
    cluster.start_processes(names)
    cluster.run_command("cluster", "status", "--wait")
    outcomes = cluster.submit_groups("C0", [create_group(f"late-{index}", VENUES) for index in range(5)])
    cluster.run_command("backup", cluster.root / "backup")

    cluster.kill_processes()
    restored_names = [name for name in names if name != "V01"]
    cluster.restore_data(restored_names, "copy")
    cluster.start_processes(restored_names)
    time.sleep(3)
    if not is_control:
        cluster.run_command("kill-switch", "on")
    time.sleep(2)
    cluster.stop_processes(["V00"])
    result = cluster.run_command("recover", "--backup", cluster.root / "backup")
    print(result.stdout, result.stderr)
    cluster.run_command("cluster", "up", "--only", ",".join(VENUES), check=False, timeout_s=40)
    print(cluster.run_command("cluster", "status", "--wait", "--timeout", "15", check=False).stdout)
    time.sleep(3)
    ledgers = cluster.read_ledgers()
    observed = {
        key[1]: (outcomes[key]["status"], body.get("status"), list_executed_legs(ledgers.get(key, [])))
        for key, (_, body) in cluster.get_statuses("C0", outcomes).items()
    }
    print(cluster.run_command("reconcile", check=False).stdout)
    stopped_venues = [name for name in VENUES if cluster.find_pid(name) is None]
    has_bug = bool(stopped_venues) or any(
        before != after or (after == "COMMITTED" and legs != [0, 1]) for before, after, legs in observed.values()
    )
    return "both venues run, and have each committed group", f"stopped: {stopped_venues}, {observed}", has_bug


run_script(run_scenario)
