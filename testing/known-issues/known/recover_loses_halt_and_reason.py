"""`recover` without a backup loses an account's halt, an abort reason and the submitter.

--control gives it a current backup.
"""

from __future__ import annotations

import shutil
import time

from support import NODES, Cluster, create_group, get_result, require, run_test

VENUES = ["V00", "V01"]


def test_recovery(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher) as cluster:
        cluster.initialize()
        for venue in VENUES:
            (cluster.root / venue).symlink_to(cluster.operator_directory)
        cluster.start_all()
        group = create_group("aborted")
        group["legs"][0]["limitPrice"] = "1.00"
        outcomes = [cluster.commit_group("C0", "committed"), cluster.submit_group("C0", group)[1]]
        require(cluster.send_request("C0", "PUT", "/v1/kill-switch?account=A0007")[0] == 200, "the halt failed")
        time.sleep(1.5)
        backup_directory = str(cluster.root / "backup")
        require(cluster.run_command("backup", backup_directory).returncode == 0, "the backup failed")

        cluster.kill_processes(NODES + VENUES)
        for node in NODES:
            shutil.rmtree(cluster.get_data_directory(node))
        cluster.start_processes(NODES)
        time.sleep(3)
        recovery = cluster.run_command("recover", *(["--backup", backup_directory] if is_control else []))
        require(recovery.returncode == 0, recovery.stderr)
        print(recovery.stdout)
        cluster.start_processes(VENUES)
        require(cluster.wait_until_ready(40), "the cluster is not ready after the recovery")
        require(cluster.run_command("kill-switch", "off").returncode == 0, "`kill-switch off` failed")

        changes = {}
        for outcome in outcomes:
            stored = cluster.read_group("C0", outcome["id"])[1]
            changes[outcome["id"]] = [field for field in outcome if stored.get(field) != outcome[field]]
        result = get_result(cluster.submit_group("C0", create_group("after")))
        has_bug = result != "HALTED" or any(changes.values())
        return has_bug, "equal outcomes, and HALTED for A0007", f"changed fields: {changes}; a new group: {result}"


if __name__ == "__main__":
    run_test(test_recovery)
