"""A recovery reopens a dropped trade date if every venue has lost the date's marker.

--control keeps the markers.
"""

from __future__ import annotations

import shutil
import time

from support import NODES, Cluster, create_group, get_result, require, run_test

VENUES = ["V00", "V01"]
TRADE_DATE = "2027-01-08"


def test_dropped_date(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    expected = "`recover` fails, or the ID gets TRADE_DATE_DROPPED"
    with Cluster(launcher, "--shards", "2", "--lanes", "2", "--lock-ttl-ms", "500") as cluster:
        cluster.environment["LEGLOCK_COORDINATOR_OPTIONS"] = "-Xms256m -Xmx768m -XX:ActiveProcessorCount=3"
        cluster.initialize()
        for venue in VENUES:
            (cluster.root / venue).symlink_to(cluster.operator_directory)
        cluster.start_all()
        cluster.commit_group("C0", "before")
        group = create_group("basket", trade_date=TRADE_DATE)
        require(get_result(cluster.submit_group("C0", group)) == "COMMITTED", "the dated group did not commit")
        cluster.fill_first_segments()
        export_directory = str(cluster.root / "exports")
        for arguments in (
            ["trade-date", "close", TRADE_DATE],
            ["trade-date", "export", TRADE_DATE, "--output", export_directory],
            ["trade-date", "drop", TRADE_DATE, "--export", export_directory],
            ["ledger", "drop", TRADE_DATE, "--output", export_directory],
        ):
            result = cluster.run_command(*arguments)
            require(result.returncode == 0, f"{arguments}: {result.stderr}")

        cluster.kill_processes(NODES + VENUES)
        for node in NODES:
            shutil.rmtree(cluster.get_data_directory(node))
        for venue in [] if is_control else VENUES:
            shutil.rmtree(cluster.get_data_directory(venue) / "ledger" / "dropped")
        cluster.start_processes(NODES)
        time.sleep(3)
        recovery = cluster.run_command("recover")
        if recovery.returncode != 0:
            require(not is_control, recovery.stderr)
            return False, expected, recovery.stderr.strip()[-300:]
        cluster.start_processes(VENUES)
        require(cluster.wait_until_ready(40), "the cluster is not ready after the recovery")
        require(cluster.run_command("kill-switch", "off").returncode == 0, "`kill-switch off` failed")

        read_result = get_result(cluster.send_request("C0", "GET", f"/v1/groups/basket?account=A0007&tradeDate={TRADE_DATE}"))
        second_result = get_result(cluster.submit_group("C0", group))
        return read_result == "NOT_FOUND", expected, f"read: {read_result}; resubmission: {second_result}"


if __name__ == "__main__":
    run_test(test_dropped_date)
