"""A client of docs/http-api.md. It never retries, so that each recorded request is one attempt."""

import asyncio
import json
import ssl
import time
from collections.abc import Callable
from dataclasses import replace
from urllib.parse import quote, urlencode

from deployment import Process
from records import (
    DEFAULT_START_TIMEOUT_MS,
    FeedPage,
    Fill,
    GroupKey,
    Json,
    Leg,
    Reply,
    format_abort_amount,
    format_price,
    parse_ticks,
    parse_time_ms,
)

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]
CONNECTION_ERRORS = (OSError, EOFError)
# Below the 60 s after which a server closes an idle connection, so that no request races with that close.
MAX_IDLE_S = 50
STATUS_BY_HTTP_CODE = {
    **dict.fromkeys((400, 401, 403, 409, 410, 413, 422), "REJECTED"),
    **dict.fromkeys((429, 503), "REFUSED"),
    404: "NOT_FOUND",
    504: "UNKNOWN",
}


def format_key(key: GroupKey) -> Json:
    return {"id": key.group_id, "account": key.account} | ({"tradeDate": key.trade_date} if key.trade_date else {})


def parse_key(document: Json) -> GroupKey:
    return GroupKey(document["account"], document["id"], document.get("tradeDate"))


def format_group(key: GroupKey, legs: list[Leg]) -> Json:
    names = ("venue", "symbol", "side", "quantity", "limitPrice")
    documents = [dict(zip(names, (*leg[:4], format_price(leg.limit_ticks)))) for leg in legs]
    return format_key(key) | {"legs": documents}


def parse_group(document: Json) -> Reply:
    legs, fills = [], []
    for index, leg in enumerate(document["legs"]):
        legs.append(Leg(leg["venue"], leg["symbol"], leg["side"], leg["quantity"], parse_ticks(leg["limitPrice"])))
        fills += [Fill(index, fill["quantity"], parse_ticks(fill["price"])) for fill in leg.get("fills", [])]
    reply = Reply(document["status"], document.get("reasonCode"), legs, sorted(fills))
    reply.decided_ms = parse_time_ms(document["decidedAt"]) if document.get("decidedAt") else None
    reply.submitted_by = document.get("submittedBy")
    if reply.status != "PENDING":
        reply.tag, reply.abort_amount = document.get("tag", ""), format_abort_amount(document)
        reply.abort_leg_index = document.get("reasonLegIndex")
    return reply


def parse_page(page: Json) -> FeedPage:
    return FeedPage([(parse_key(group), parse_group(group)) for group in page["groups"]], page["cursor"], page["atEnd"])


def parse_response(http_code: int, document: Json) -> Reply:
    if http_code == 200:
        return parse_group(document)
    status = STATUS_BY_HTTP_CODE.get(http_code, f"HTTP_{http_code}")
    if (http_code, document["code"]) == (403, "LIMIT_EXCEEDED"):
        status = "REFUSED"
    return Reply(status, document["code"], looked_up=document.get("lookedUp"))


async def read_response(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
    headers = dict(line.split(": ", 1) for line in lines)
    return int(status_line.split()[1]), await reader.readexactly(int(headers["content-length"]))


class HttpClient:
    interface = "http"

    def __init__(self, process: Process, token: str, tls: ssl.SSLContext | None) -> None:
        self.node = process.name
        self._process = process
        self._token = token
        self._tls = tls
        self._idle_connections: list[tuple[float, Connection]] = []

    async def open_connection(self) -> Connection:
        return await asyncio.open_connection(self._process.host, self._process.http_port, ssl=self._tls)

    def encode_request(self, method: str, path: str, document: Json | None = None) -> bytes:
        body = "" if document is None else json.dumps(document)
        return (
            f"{method} {path} HTTP/1.1\r\nHost: {self._process.host}\r\nAuthorization: Bearer {self._token}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}"
        ).encode()

    async def send_request(
        self,
        method: str,
        path: str,
        document: Json | None = None,
        timeout_s: float = 15,
        on_write: Callable[[float], None] = lambda time_s: None,
    ) -> tuple[int, bytes]:
        async with asyncio.timeout(timeout_s):
            reader, writer = await self._acquire_connection()
            try:
                writer.write(self.encode_request(method, path, document))
                on_write(time.time())
                response = await read_response(reader)
            except BaseException:
                writer.transport.abort()
                self.close()
                raise
            self._idle_connections.append((time.monotonic(), (reader, writer)))
            return response

    async def submit_group(
        self,
        key: GroupKey,
        legs: list[Leg],
        timeout_ms: int = DEFAULT_START_TIMEOUT_MS,
        net_limit_ticks: int | None = None,
        tag: str = "",
    ) -> Reply:
        options: Json = {} if timeout_ms == DEFAULT_START_TIMEOUT_MS else {"timeoutMs": timeout_ms}
        if net_limit_ticks is not None:
            options["maxNetCost"] = format_price(net_limit_ticks)
        if tag:
            options["tag"] = tag
        return await self._request_group("POST", "/v1/groups", format_group(key, legs) | options)

    async def get_status(self, key: GroupKey) -> Reply:
        query = format_key(key)
        return await self._request_group("GET", f"/v1/groups/{quote(query.pop('id'), safe='')}?{urlencode(query)}")

    async def read_feed(self, cursor: str) -> FeedPage | None:
        query = "?" + urlencode({"cursor": cursor}) if cursor else ""
        try:
            http_code, body = await self.send_request("GET", "/v1/outcomes" + query, timeout_s=3)
        except CONNECTION_ERRORS:
            return None
        return parse_page(json.loads(body)) if http_code == 200 else None

    def close(self) -> None:
        while self._idle_connections:
            _, (_, writer) = self._idle_connections.pop()
            writer.transport.abort()

    async def _acquire_connection(self) -> Connection:
        while self._idle_connections:
            idle_since_s, (reader, writer) = self._idle_connections.pop()
            # A reset closes the transport and sets no EOF.
            if not reader.at_eof() and not writer.is_closing() and time.monotonic() - idle_since_s < MAX_IDLE_S:
                return reader, writer
            writer.transport.abort()
        return await self.open_connection()

    async def _request_group(self, method: str, path: str, document: Json | None = None) -> Reply:
        write_times_s: list[float] = []
        try:
            http_code, body = await self.send_request(method, path, document, on_write=write_times_s.append)
        except CONNECTION_ERRORS as error:
            reply = Reply("UNKNOWN", f"DISCONNECTED: {error!r}")
        else:
            reply = parse_response(http_code, json.loads(body))
        return replace(reply, sent_s=write_times_s[0]) if write_times_s else Reply("NOT_SENT")
