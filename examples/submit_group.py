#!/usr/bin/env python3
"""Submits one group. Argument: a node's httpUrl. The token is in LEGLOCK_TOKEN."""

import json
import os
import sys
import time
from http.client import HTTPException
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

GROUP: dict[str, Any] = {
    "id": "python-1",
    "account": "A0007",
    "legs": [
        {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 10, "limitPrice": "100.25"},
        {"venue": "V01", "symbol": "S0002", "side": "SELL", "quantity": 10, "limitPrice": "99.75"},
    ],
}


def submit_group(url: str, token: str, group: dict[str, Any]) -> dict[str, Any]:
    """Returns the outcome. Retrying is safe, because an ID is attempted at most once."""
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    request = Request(f"{url}/v1/groups", json.dumps(group).encode(), headers)
    may_have_traded = False
    for attempt in range(6):
        try:
            with urlopen(request, timeout=30) as response:
                return json.load(response)
        except HTTPError as error:
            print(error.code, error.read().decode(), file=sys.stderr)
            may_have_traded |= error.code in (410, 422, 500, 502, 504)
            if error.code not in (429, 503, 504):
                break
        except (OSError, HTTPException) as error:
            print(error, file=sys.stderr)
            may_have_traded = True
        time.sleep(0.1 * 2**attempt)
    if may_have_traded:
        sys.exit(f"group {group['id']} may have traded: read its status before you send a new ID")
    sys.exit(f"group {group['id']} was refused: these requests started nothing")


if __name__ == "__main__":
    if len(sys.argv) != 2 or "LEGLOCK_TOKEN" not in os.environ:
        sys.exit("usage: LEGLOCK_TOKEN=TOKEN submit_group.py HTTP_URL")
    outcome = submit_group(sys.argv[1].rstrip("/"), os.environ["LEGLOCK_TOKEN"], GROUP)
    print(outcome["status"], outcome["reason"] or [leg["fills"] for leg in outcome["legs"]])
