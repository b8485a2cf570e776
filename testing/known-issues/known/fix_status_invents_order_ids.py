"""Another FIX gateway reports ClOrdIDs that the client never sent.

--control asks the gateway that received the list.
"""

from __future__ import annotations

import re
import socket
import time

from support import Cluster, require, run_test


def request_list_status(port: int, token: str, message_type: str, fields: str) -> str:
    """Logs on, sends one message, and returns the ListStatus. A bar separates the fields."""
    with socket.create_connection(("127.0.0.1", port), timeout=15) as connection:
        requests = [("A", f"98=0|108=30|141=Y|554={token}|", "A"), (message_type, fields, "N")]
        for sequence, (request_type, request_fields, reply_type) in enumerate(requests, 1):
            timestamp = time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())
            body = f"35={request_type}|49=DESK{message_type}|56=LEGLOCK|34={sequence}|52={timestamp}|{request_fields}"
            message = f"8=FIX.4.4|9={len(body)}|{body}".replace("|", "\x01").encode()
            connection.sendall(message + b"10=%03d\x01" % (sum(message) % 256))
            text = ""
            while not (match := re.search(rf"\|35={reply_type}\|.*?\|10=\d+\|", text)):
                data = connection.recv(65536)
                require(data, f"the gateway closed the connection after {text!r}")
                text += data.decode().replace("\x01", "|")
        return match.group()


def test_order_ids(launcher: str, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(launcher, "--fix") as cluster:
        cluster.start_all()
        cluster.commit_group("C0", "before")
        ports = [int(port) for port in re.findall(r"fixPort: (\d+)", cluster.read_config())]
        orders = (
            "11=buy-17|67=1|1=A0007|100=V00|55=S0001|54=1|38=1|40=2|44=150|"
            "11=sell-18|67=2|1=A0007|100=V01|55=S0002|54=2|38=1|40=2|44=50|"
        )
        status = request_list_status(ports[0], cluster.token, "E", "66=basket|394=3|68=2|73=2|" + orders)
        require("444=COMMITTED" in status, f"the list returned {status}")
        status = request_list_status(ports[0 if is_control else 1], cluster.token, "M", "116=A0007|66=basket|")
        order_ids = re.findall(r"\|11=([^|]*)", status)
        return not set(order_ids) <= {"buy-17", "sell-18"}, "only the ClOrdIDs buy-17 and sell-18", str(order_ids)


if __name__ == "__main__":
    run_test(test_order_ids)
