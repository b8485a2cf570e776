"""The delayed first copy of a resent PUT /v1/kill-switch restores a lifted halt.

--control never completes the first copy.
"""

from __future__ import annotations

import socket

from support import Cluster, create_group, get_result, require, run_test


def test_delayed_put(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher) as cluster:
        cluster.start_all()
        cluster.commit_group("C0", "before")
        # The API has no call ID. A fix that names it differently must change this header.
        request = (
            f"PUT /v1/kill-switch HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {cluster.token}\r\n"
            "Idempotency-Key: 1\r\nContent-Length: 0\r\n\r\n"
        ).encode()
        with (
            socket.create_connection(("127.0.0.1", cluster.http_ports["C1"]), timeout=15) as first,
            socket.create_connection(("127.0.0.1", cluster.http_ports["C0"]), timeout=15) as second,
        ):
            first.sendall(request[:-2])
            second.sendall(request)
            require(b" 200 " in second.recv(4096), "the second PUT failed")
            halt_id = cluster.send_request("C0", "GET", "/v1/kill-switch")[1]["halts"][0]["haltId"]
            require(cluster.send_request("C0", "DELETE", f"/v1/kill-switch?haltId={halt_id}")[0] == 200, "DELETE failed")
            if not is_control:
                first.sendall(request[-2:])
                first.recv(4096)

        result = get_result(cluster.submit_group("C0", create_group("after")))
        status = cluster.send_request("C0", "DELETE", f"/v1/kill-switch?haltId={halt_id}")[0]
        return result == "HALTED", "the lifted halt stays lifted", f"a new group: {result}; DELETE again: {status}"


if __name__ == "__main__":
    run_test(test_delayed_put)
