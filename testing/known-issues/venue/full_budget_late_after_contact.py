"""Two-venue locks that the recovery budget admitted end over 2 s after a partition between the venues heals.

The control run has no partition, and counts from the end of the TTL. `--default-throttle` uses windowLimit 500 instead of 50.
"""

from __future__ import annotations

import json
import socket
import sys
import time

from cluster_support import Cluster, create_leg, require_condition, run_test, wait_until

NODES = ["C0", "C1", "C2"]
VENUES = ["V00", "V01"]
TTL_MS = 3_000
PARTITION_S = 6
WINDOW_LIMIT = 500 if "--default-throttle" in sys.argv else 50


def send_pipelined_groups(cluster: Cluster, prefix: str, group_count: int) -> list[socket.socket]:
    token = (cluster.directory / "admin.token").read_text().strip()
    requests = []
    for index in range(group_count):
        legs = [create_leg(venue, f"S{index % 1000:04d}", "BUY", 1, "110.00") for venue in VENUES]
        body = json.dumps({"id": f"{prefix}-{index}", "account": f"A{index % 3000:04d}", "legs": legs})
        requests.append(f"POST /v1/groups HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
                        f"Content-Length: {len(body)}\r\n\r\n{body}")
    connections = [socket.create_connection(("127.0.0.1", cluster.http_ports[node])) for node in NODES * 2]
    for index, connection in enumerate(connections):
        connection.sendall("".join(requests[index::len(connections)]).encode())
    return connections


def check_deadline(cluster: Cluster, is_control: bool) -> tuple[bool, str, str]:
    cluster.start_cluster("--venues", "2", "--lanes", "2", "--fault-control", "--lock-ttl-ms", str(TTL_MS))
    cluster.apply_venue_settings({name: {"throttle": {"sessionCount": 96, "windowLimit": WINDOW_LIMIT}} for name in VENUES})
    for round_index in range(3):
        connections = send_pipelined_groups(cluster, f"warm-up-{round_index}", 4 * WINDOW_LIMIT)
        time.sleep(1.5)
        for connection in connections:
            connection.close()

    # The votes are dropped, so that every lock is open when the coordinators die.
    for name in VENUES:
        cluster.inject_fault(name, {"blockOutbound": NODES})
    connections = send_pipelined_groups(cluster, "measured", 7 * WINDOW_LIMIT)
    time.sleep(1.8)
    cluster.send_signal(9, *NODES)
    for connection in connections:
        connection.close()
    contact_micros = 0.0
    if not is_control:
        cluster.inject_fault("V00", {"blockOutbound": [*NODES, "V01"]})
        time.sleep(PARTITION_S)
        cluster.inject_fault("V00", {"blockOutbound": NODES})
        contact_micros = time.time() * 1e6
    wait_until(lambda: all(cluster.read_metrics(name)["locks_open"] == 0 for name in VENUES), 30, 0.3)
    time.sleep(0.5)

    events = [event for event in cluster.export_ledgers() if event["groupId"].startswith("measured")]
    start_micros = {(event["venue"], event["groupId"]): max(contact_micros, event["hostMicros"] + TTL_MS * 1000)
                    for event in events if event["event"] == "RESERVED"}
    end_micros = {(event["venue"], event["groupId"]): event["hostMicros"] for event in events if event["event"] in ("EXPIRED", "RELEASED")}
    delays_ms = [(end_micros.get(key, float("inf")) - start) / 1000 for key, start in start_micros.items()]
    require_condition(len(delays_ms) >= 8 * WINDOW_LIMIT, f"only {len(delays_ms)} locks were taken")
    late_count = sum(delay > 2_000 for delay in delays_ms)
    return (late_count > 0, "each lock is final within 2000 ms of regaining contact",
            f"{late_count} of {len(delays_ms)} locks were late; the last ended after {max(delays_ms):.0f} ms")


if __name__ == "__main__":
    run_test(check_deadline)
