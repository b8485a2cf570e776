"""After a full restart without one venue, `markets apply` blames the config log's majority, although all nodes run.

The control has one node, so that no other node's answer replaces the leader's.
"""

import json

from support import Cluster, run_script


def write_markets(cluster: Cluster, accounts: list[str]) -> str:
    instrument = {"symbol": "ABC", "tickSize": "0.01", "currency": "USD", "referencePrice": "50.00"}
    venues = [{"name": name, "instruments": [instrument]} for name in ("FIRST", "SECOND")]
    path = cluster.root / "markets.json"
    path.write_text(json.dumps({"accounts": accounts, "venues": venues}))
    return str(path)


def run_scenario(cluster: Cluster, is_control: bool) -> tuple[str, str, bool]:
    node_count = "1" if is_control else "3"
    options = f"--no-tls --nodes {node_count} --replicas {node_count} --shards 1 --lanes 1".split()
    cluster.run_command("cluster", "up", *options, "--markets", write_markets(cluster, ["desk"]))
    cluster.kill_processes()
    cluster.start_processes([*cluster.list_names("C"), "V00"])
    cluster.run_command("cluster", "waive", "V01")
    markets_path = write_markets(cluster, ["desk", "new-desk"])
    result = cluster.run_command("markets", "apply", markets_path, "--timeout", "10", check=False)
    last_line = result.stderr.strip().splitlines()[-1]
    return "the error names the venue SECOND", last_line, result.returncode != 0 and "SECOND" not in last_line


run_script(run_scenario)
