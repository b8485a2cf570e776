"""Follows the FIX drop copy with one cursor, which moves to the next gateway every few seconds."""

import asyncio
import itertools
import time
from datetime import date

from deployment import Deployment, Process
from fix_client import Fields, FixClient, Message, join_tags
from records import Fill, GroupKey, Operation, RecordWriter, Reply, parse_ticks

SESSION_DURATION_S = 4
CURSOR_PREFIX = "CURSOR: "


def parse_fill(report: Message) -> tuple[GroupKey, Fill]:
    leg_number, _, trade_date = report[17].split(":")[-2].partition("@")
    key = GroupKey(report[1], report[66], str(date.fromisoformat(trade_date)) if trade_date else None)
    return key, Fill(int(leg_number) - 1, int(report[32]), parse_ticks(report[31]))


class DropCopyClient(FixClient):
    """Records a batch only with its cursor, so a disconnect leaves no partial group."""

    def __init__(self, deployment: Deployment, process: Process, token: str, writer: RecordWriter, cursor: str) -> None:
        super().__init__(process, token, deployment.tls)
        self.cursor = cursor
        self._record_writer = writer
        self._reports_by_key: dict[GroupKey, list[Message]] = {}
        self._logon_s = time.time()

    def _send_logon(self, fields: Fields) -> None:
        self._reports_by_key.clear()
        self._logon_s = time.time()
        super()._send_logon([(57, "DROPCOPY"), *fields, *([(20002, self.cursor)] if self.cursor else [])])

    def _handle_message(self, message: Message) -> None:
        if message[35] != "8":
            return super()._handle_message(message)
        self._reports_by_key.setdefault(parse_fill(message)[0], []).append(message)
        if message.get(58, "").startswith(CURSOR_PREFIX):
            self.cursor = message[58].removeprefix(CURSOR_PREFIX)
            for key, reports in self._reports_by_key.items():
                fills = sorted(parse_fill(report)[1] for report in reports)
                reply = Reply("COMMITTED", fills=fills, tag=join_tags(reports))
                operation = Operation(key, "dropcopy", "fix", self.node, self._logon_s, time.time(), None, reply)
                self._record_writer.write(operation)
            self._reports_by_key.clear()


async def follow_drop_copy(deployment: Deployment, token: str, writer: RecordWriter, drained: asyncio.Event) -> None:
    """Returns after a whole session that began after `drained` was set has received no fill."""
    cursor = ""
    for process in itertools.cycle(deployment.api_processes):
        was_drained = drained.is_set()
        client = DropCopyClient(deployment, process, token, writer, cursor)
        await asyncio.sleep(SESSION_DURATION_S)
        client.close()
        if was_drained and client.logged_on.is_set() and client.cursor == cursor:
            return
        cursor = client.cursor
