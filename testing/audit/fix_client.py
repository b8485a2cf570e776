"""A FIX 4.4 initiator for docs/fix.md. It resets the sequence numbers on each connection."""

import asyncio
import logging
import re
import ssl
import time
import uuid
from dataclasses import dataclass, field, replace
from datetime import datetime, timezone

from deployment import Process
from http_client import CONNECTION_ERRORS
from records import (
    FINAL_STATUSES,
    Fill,
    GroupKey,
    Leg,
    Reply,
    format_abort_amount,
    format_price,
    parse_ticks,
    parse_time_ms,
)

Fields = list[tuple[int, object]]
Message = dict[int, str]
REPLY_TIMEOUT_S = 25
RECONNECT_DELAY_S = 0.2
CODE_BY_SIDE = {"BUY": 1, "SELL": 2, "SELL_SHORT": 5, "SELL_SHORT_EXEMPT": 6}

# asyncio warns of each TLS write between a peer's crash and the end of its connection.
logging.getLogger("asyncio").setLevel(logging.ERROR)


@dataclass
class OpenRequest:
    reply: asyncio.Future[Reply]
    execution_reports: list[Message] = field(default_factory=list)


def format_timestamp(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, timezone.utc).strftime("%Y%m%d-%H:%M:%S.%f")[:-3]


def format_trade_date(tag: int, key: GroupKey) -> Fields:
    return [(tag, key.trade_date.replace("-", ""))] if key.trade_date else []


async def read_message(reader: asyncio.StreamReader) -> Message:
    header = await reader.readuntil(b"\x01") + await reader.readuntil(b"\x01")
    body = await reader.readexactly(int(header[:-1].rpartition(b"=")[2]))
    trailer = await reader.readexactly(7)
    if int(trailer[3:6]) != sum(header + body) % 256:
        raise ValueError(f"CheckSum {trailer!r} does not match the message {body!r}")
    pairs = (pair.split("=", 1) for pair in body[:-1].decode().split("\x01"))
    return {int(tag): value for tag, value in pairs}


def join_tags(reports: list[Message]) -> str:
    """Reports with different tags give a text that no client has sent."""
    return "\n".join(sorted({report.get(583, "") for report in reports}))


def parse_list_status(message: Message, reports: list[Message]) -> Reply:
    status, code = re.findall(r"^(\w*)(?:: ([A-Z_]+))?", message.get(444, ""))[0]
    reply = Reply("PENDING" if message[431] == "3" and status != "REJECTED" else status, code or None)
    is_status_response = message[429] == "2"
    if status in FINAL_STATUSES:
        reply.abort_amount = format_abort_amount(dict(re.findall(r" with (\w+) (\S+)$", message[444])))
    if status in FINAL_STATUSES and not is_status_response:
        trades = [report for report in reports if report[150] == "F"]
        reply.fills = sorted(Fill(int(trade[11]), int(trade[32]), parse_ticks(trade[31])) for trade in trades)
        reply.execution_ids = sorted(report[17] for report in reports)
        reply.decided_ms = parse_time_ms(reports[0][60] + "Z") if reports else None
        reply.tag = join_tags(reports) if reports else None
    return reply


class FixClient:
    interface = "fix"

    def __init__(self, process: Process, token: str, tls: ssl.SSLContext | None) -> None:
        self.node = process.name
        self.logged_on = asyncio.Event()
        self._sender_id = uuid.uuid4().hex
        self._sequence_number = 0
        self._writer: asyncio.StreamWriter
        self._requests_by_list_id: dict[str, OpenRequest] = {}
        self._session_task = asyncio.create_task(self._maintain_session(process, token, tls))

    async def submit_group(
        self,
        key: GroupKey,
        legs: list[Leg],
        created_s: float | None = None,
        net_limit_ticks: int | None = None,
        tag: str = "",
    ) -> Reply:
        """Sends a NewOrderList. With `created_s`, it has PossResend=Y and that TransactTime."""
        fields: Fields = [] if created_s is None else [(97, "Y")]
        fields += [] if net_limit_ticks is None else [(20010, format_price(net_limit_ticks))]
        fields += [(20011, tag)] if tag else []
        fields += [(66, key.group_id), (394, 3), (68, len(legs)), (73, len(legs))]
        transact_time = format_timestamp(created_s or time.time())
        for index, leg in enumerate(legs):
            fields += [(11, index), (67, index + 1), *format_trade_date(75, key)]
            fields += [(1, key.account), (100, leg.venue), (55, leg.symbol)]
            fields += [(54, CODE_BY_SIDE[leg.side]), (60, transact_time), (38, leg.quantity)]
            fields += [(40, 2), (44, format_price(leg.limit_ticks))]
        return await self._send_request(key.group_id, "E", fields)

    async def get_status(self, key: GroupKey) -> Reply:
        fields: Fields = [(116, key.account), (66, key.group_id), *format_trade_date(20075, key)]
        return await self._send_request(key.group_id, "M", fields)

    def close(self) -> None:
        if not self._session_task.cancel():
            self._session_task.result()

    async def _send_request(self, list_id: str, message_type: str, fields: Fields) -> Reply:
        # A reply names only its ListID, so two open requests for one list would be ambiguous.
        if not self.logged_on.is_set() or self._writer.is_closing() or list_id in self._requests_by_list_id:
            return Reply("NOT_SENT")
        loop = asyncio.get_running_loop()
        request = self._requests_by_list_id[list_id] = OpenRequest(loop.create_future())
        self._send_message(message_type, fields)
        sent_s = time.time()
        await asyncio.wait([request.reply], timeout=REPLY_TIMEOUT_S)
        if not request.reply.done():
            self._complete_request(list_id, Reply("NO_REPLY"))
        return replace(request.reply.result(), sent_s=sent_s)

    def _send_logon(self, fields: Fields) -> None:
        self._send_message("A", fields)

    def _send_message(self, message_type: str, fields: Fields) -> None:
        self._sequence_number += 1
        header: Fields = [(35, message_type), (49, self._sender_id), (56, "LEGLOCK")]
        header += [(34, self._sequence_number), (52, format_timestamp(time.time()))]
        body = "".join(f"{tag}={value}\x01" for tag, value in header + fields)
        message = f"8=FIX.4.4\x019={len(body)}\x01{body}".encode()
        self._writer.write(message + b"10=%03d\x01" % (sum(message) % 256))

    async def _maintain_session(self, process: Process, token: str, tls: ssl.SSLContext | None) -> None:
        while True:
            try:
                async with asyncio.timeout(2):
                    reader, self._writer = await asyncio.open_connection(process.host, process.fix_port, ssl=tls)
                try:
                    self._sequence_number = 0
                    self._send_logon([(98, 0), (108, 30), (141, "Y"), (554, token)])
                    while True:
                        self._handle_message(await read_message(reader))
                finally:
                    self._writer.transport.abort()
            except CONNECTION_ERRORS:
                self.logged_on.clear()
                self._complete_all_requests(Reply("UNKNOWN", "DISCONNECTED"))
                await asyncio.sleep(RECONNECT_DELAY_S)

    def _handle_message(self, message: Message) -> None:
        request = self._requests_by_list_id.get(message.get(66, ""))
        match message[35]:
            case "A":
                self.logged_on.set()
            case "0" | "5":
                pass  # A Heartbeat needs no answer, and the gateway disconnects after its Logout.
            case "1":
                self._send_message("0", [(112, message[112])])
            case "8" if request:
                request.execution_reports.append(message)
            case "N" if request:
                self._complete_request(message[66], parse_list_status(message, request.execution_reports))
            case "j":
                status = {"1": "NOT_FOUND", "4": "UNKNOWN"}.get(message[380], "REJECTED")
                code = re.match(r"[A-Z_]+(?=:)", message.get(58, ""))
                self._complete_request(message[379], Reply(status, code[0] if code else None))
            case _:
                raise ValueError(f"unexpected FIX message from {self.node}: {message}")

    def _complete_request(self, list_id: str, reply: Reply) -> None:
        self._requests_by_list_id.pop(list_id).reply.set_result(reply)

    def _complete_all_requests(self, reply: Reply) -> None:
        for list_id in list(self._requests_by_list_id):
            self._complete_request(list_id, reply)
