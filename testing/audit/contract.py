"""Single requests that test the documented rules for input, tokens, roles, limits, trade dates and the kill switch."""

import asyncio
import itertools
import json
import time
import uuid
from urllib.parse import urlencode

from deployment import Deployment
from fix_client import FixClient
from http_client import HttpClient, format_group, read_response
from java_client import JavaClient, JavaDriver
from records import FINAL_STATUSES, GroupKey, Json, Leg, Reply
from workload import Client

LEGS = [Leg("V00", "S0001", "BUY", 10, 10_025), Leg("V01", "S0002", "SELL", 10, 9_975)]
DESK_ACCOUNT, OTHER_ACCOUNT = "A0100", "A0200"
TRADE_DATE = "2027-01-08"
MAX_RATE = 5


def create_key(account: str = DESK_ACCOUNT) -> GroupKey:
    return GroupKey(account, uuid.uuid4().hex)


def change_last_leg(**changes: object) -> list[Leg]:
    return [LEGS[0], LEGS[1]._replace(**changes)]


class ContractAudit:
    def __init__(self, deployment: Deployment, token: str, driver: JavaDriver) -> None:
        nodes, tls = deployment.coordinators, deployment.tls
        self.assertion_count = 0
        self.failures: list[str] = []
        self._deployment = deployment
        self._admin = HttpClient(nodes[0], deployment.admin_token, tls)
        self._java = JavaClient(driver, nodes[0].name)
        self._http = HttpClient(nodes[1], token, tls)
        self._gateway_http = HttpClient(deployment.gateway, token, tls)
        self._fix_clients = [FixClient(process, token, tls) for process in (nodes[2], deployment.gateway)]
        self._fix_clients.append(FixClient(deployment.gateways[0], token, tls))
        self._clients: list[Client] = [self._java, self._http, self._gateway_http, *self._fix_clients]
        self._clients.append(HttpClient(deployment.gateways[1], token, tls))

    async def check_all_rules(self) -> None:
        await self._wait_for_logons()
        own_key = await self._commit_group(DESK_ACCOUNT)
        await self._check_input()
        await self._check_ids(own_key)
        await self._check_access(own_key, await self._commit_group(OTHER_ACCOUNT))
        await self._check_trade_dates(own_key)
        await self._check_net_limit(own_key)
        await self._check_pipelining()
        await self._check_stale_lists(own_key)
        await self._check_limits(own_key)
        await self._check_rate_limit()
        await self._check_feed_filters()
        await self._check_roles(own_key)
        await self._check_kill_switch(own_key)
        await self._check_revocation(own_key)
        for client in self._fix_clients:
            client.close()

    async def _wait_for_logons(self) -> None:
        for client in self._fix_clients:
            await asyncio.wait_for(client.logged_on.wait(), 10)

    def _expect_equal(self, rule: str, actual: object, expected: object) -> None:
        self.assertion_count += 1
        if actual != expected:
            self.failures.append(f"{rule}: expected {expected}, got {actual}")

    def _expect_reply(self, rule: str, client: Client, reply: Reply, status: str, code: str | None = None) -> None:
        rule = f"{rule} ({client.interface} at {client.node})"
        self._expect_equal(rule, (reply.status, code and reply.code), (status, code))

    async def _expect_submissions(
        self, rule: str, key: GroupKey, legs: list[Leg], status: str, code: str | None = None
    ) -> None:
        for client in self._clients:
            self._expect_reply(rule, client, await client.submit_group(key, legs), status, code)
        if status not in FINAL_STATUSES and code != "CONFLICT":
            self._expect_reply(f"{rule} starts nothing", self._admin, await self._admin.get_status(key), "NOT_FOUND")

    async def _run_command(self, command: str) -> None:
        await asyncio.to_thread(self._deployment.run_command, *command.split())

    async def _commit_group(self, account: str) -> GroupKey:
        for key in (create_key(account) for _ in range(50)):
            if (await self._admin.submit_group(key, LEGS)).status == "COMMITTED":
                return key
        raise RuntimeError(f"none of 50 groups of account {account} committed")

    async def _check_input(self) -> None:
        for changes in ({"venue": "V77"}, {"symbol": "S1000"}, {"quantity": 0}, {"quantity": 10**9 + 1}):
            await self._expect_submissions(f"leg with {changes}", create_key(), change_last_leg(**changes), "REJECTED")
        for leg_count in (1, 7):
            await self._expect_submissions(f"{leg_count} legs", create_key(), LEGS[:1] * leg_count, "REJECTED")
        for name, value in (("limitPrice", "99.755"), ("quantity", 1.5), ("side", "HOLD"), ("venue", "V77")):
            document = format_group(create_key(), LEGS)
            document["legs"][1][name] = value
            http_code, body = await self._http.send_request("POST", "/v1/groups", document)
            missing_texts = [text for text in (f"legs[1].{name}", str(value)) if text.encode() not in body]
            self._expect_equal(f"the error names {name} {value}", (http_code, missing_texts), (400, []))
        for fields, expected in (({"timeoutMs": 0}, 400), ({"timeout": 5}, 400), ({"id": "x" * 70_000}, 413)):
            document = format_group(create_key(), LEGS) | fields
            http_code, _ = await self._http.send_request("POST", "/v1/groups", document)
            self._expect_equal(f"invalid field {list(fields)}", http_code, expected)
        self._http.close()

    async def _check_ids(self, own_key: GroupKey) -> None:
        leg_changes = ({"venue": "V00"}, {"symbol": "S0003"}, {"side": "BUY"}, {"limit_ticks": 9_974})
        for legs in (LEGS[::-1], LEGS * 2, *(change_last_leg(**changes) for changes in leg_changes)):
            await self._expect_submissions("known ID with other legs", own_key, legs, "REJECTED", "CONFLICT")
        await self._admin.submit_group(GroupKey(OTHER_ACCOUNT, "id"), LEGS * 2)
        uuid_text = "0b6c2c7e-5d0e-4f0b-9a41-3f3a5c1e8d27"
        for index, group_id in enumerate(("id", "ID", "id ", " id", "%69d", uuid_text, uuid_text.upper())):
            legs = change_last_leg(quantity=index + 1, limit_ticks=20_000)
            await self._expect_submissions(f"ID {group_id!r} is new", GroupKey(DESK_ACCOUNT, group_id), legs, "ABORTED")

    async def _check_access(self, own_key: GroupKey, other_key: GroupKey) -> None:
        await self._expect_submissions("other account", create_key(OTHER_ACCOUNT), LEGS, "REJECTED", "FORBIDDEN")
        for client in self._clients:
            self._expect_reply("read of another account", client, await client.get_status(other_key), "REJECTED")
            reply = await client.submit_group(other_key, LEGS)
            self._expect_reply("resubmission for another account", client, reply, "REJECTED", "FORBIDDEN")
        for feed_client in (self._java, self._http, self._gateway_http):
            page = await feed_client.read_feed("")
            accounts = page and {key.account for key, _ in page.outcomes}
            self._expect_equal(f"accounts in the feed ({feed_client.interface})", accounts, {DESK_ACCOUNT})
        for http_client, method, path, expected in (
            (self._http, "PUT", "/v1/kill-switch", 403),
            (self._gateway_http, "PUT", "/v1/kill-switch", 403),
            (self._http, "GET", "/v1/cluster", 403),
            (self._http, "GET", f"/v1/outcomes?account={OTHER_ACCOUNT}", 403),
            (self._admin, "POST", "/v1/faults", 404),
        ):
            self._expect_equal(f"{method} {path}", (await http_client.send_request(method, path))[0], expected)
        for process in self._deployment.processes:
            client = HttpClient(process, "", self._deployment.metrics_tls)
            http_code, body = await client.send_request("GET", "/metrics")
            leaked_texts = [text for text in (*own_key[:2], LEGS[0].symbol) if text.encode() in body]
            self._expect_equal(f"metrics of {process.name}", (http_code, leaked_texts), (200, []))
        for name in ("admin.token", "ca.key", "credentials/C0/key.pem", "credentials/C0/service.token"):
            self._expect_equal(f"mode of {name}", (self._deployment.directory / name).stat().st_mode & 0o077, 0)

    async def _check_trade_dates(self, own_key: GroupKey) -> None:
        legs = change_last_leg(limit_ticks=20_000)
        dated_key = own_key._replace(trade_date=TRADE_DATE)
        await self._expect_submissions("known ID with a trade date is new", dated_key, legs, "ABORTED")
        await self._run_command(f"trade-date close {dated_key.trade_date}")
        new_key = dated_key._replace(group_id="new")
        await self._expect_submissions("closed trade date", new_key, legs, "REJECTED", "TRADE_DATE_CLOSED")
        await self._expect_submissions("known ID of a closed trade date", dated_key, legs, "ABORTED")
        await self._run_command(f"trade-date reopen {dated_key.trade_date}")
        await self._expect_submissions("reopened trade date", new_key, legs, "ABORTED")

    async def _check_net_limit(self, own_key: GroupKey) -> None:
        for client in self._clients:
            reply = await client.submit_group(own_key, LEGS, net_limit_ticks=-100_000)
            self._expect_reply("known ID with another net limit", client, reply, "REJECTED", "CONFLICT")

    async def _check_pipelining(self) -> None:
        keys = [create_key() for _ in range(5)]
        reader, writer = await self._http.open_connection()
        for key in keys:
            writer.write(self._http.encode_request("POST", "/v1/groups", format_group(key, LEGS)))
        writer.write(self._http.encode_request("GET", f"/v1/groups/{keys[0].group_id}?account={DESK_ACCOUNT}"))
        documents = [json.loads((await read_response(reader))[1]) for _ in range(len(keys) + 1)]
        writer.close()
        ids = [document.get("id") for document in documents[:-1]]
        self._expect_equal("order of pipelined responses", ids, [key.group_id for key in keys])
        self._expect_equal("pipelined read", documents[-1], documents[0])

    async def _check_stale_lists(self, own_key: GroupKey) -> None:
        for key, expected in ((create_key(), "REFUSED"), (own_key, "COMMITTED")):
            for client in self._fix_clients:
                reply = await client.submit_group(key, LEGS, created_s=time.time() - 6)
                self._expect_reply("stale list", client, reply, expected)

    async def _check_limits(self, own_key: GroupKey) -> None:
        for option in ("--max-quantity 9", "--max-notional 1999"):
            await self._run_command(f"limit set {DESK_ACCOUNT} {option}")
            await self._expect_submissions(option, create_key(), LEGS, "REFUSED", "LIMIT_EXCEEDED")
            await self._expect_submissions(f"known ID under {option}", own_key, LEGS, "COMMITTED")
            await self._run_command(f"limit remove {DESK_ACCOUNT}")

    async def _check_rate_limit(self) -> None:
        """The limit is shared by all processes, and allows a burst of one second."""
        await self._run_command(f"limit set {DESK_ACCOUNT} --max-rate {MAX_RATE}")
        start_s = time.monotonic()
        replies = await asyncio.gather(*(client.submit_group(create_key(), LEGS) for client in self._clients * 20))
        max_count = MAX_RATE * (time.monotonic() - start_s + 1)
        started_count = sum(reply.status in FINAL_STATUSES for reply in replies)
        rule = f"{started_count} groups started under --max-rate {MAX_RATE}, of at most {max_count:.1f}"
        self._expect_equal(rule, 0 < started_count <= max_count, True)
        codes = {reply.code for reply in replies if reply.status not in FINAL_STATUSES}
        self._expect_equal("refusals under --max-rate", codes, {"RATE_LIMITED"})
        await self._run_command(f"limit remove {DESK_ACCOUNT}")

    async def _read_feed(self, **filters: str) -> list[Json]:
        groups: list[Json] = []
        while True:
            page = json.loads((await self._admin.send_request("GET", f"/v1/outcomes?{urlencode(filters)}"))[1])
            groups += page["groups"]
            filters["cursor"] = page["cursor"]
            if page["atEnd"]:
                return sorted(groups, key=json.dumps)

    async def _check_feed_filters(self) -> None:
        groups = await self._read_feed()
        for name, value in (("account", OTHER_ACCOUNT), ("tradeDate", TRADE_DATE)):
            expected = [group for group in groups if group.get(name) == value]
            self._expect_equal(f"feed with {name}={value}", await self._read_feed(**{name: value}), expected)
        since = sorted(group["decidedAt"] for group in groups)[len(groups) // 2]
        expected = [group for group in groups if group["decidedAt"] >= since]
        self._expect_equal(f"feed with since={since}", await self._read_feed(since=since), expected)

    async def _check_roles(self, own_key: GroupKey) -> None:
        process, tls = self._deployment.gateways[0], self._deployment.tls
        http_by_role = {"trader": self._http, "admin": self._admin}
        for role in ("reader", "risk"):
            token = await asyncio.to_thread(self._deployment.create_token, role, DESK_ACCOUNT, "--role", role)
            driver, fix = await JavaDriver.start_process(self._deployment, token), FixClient(process, token, tls)
            http_by_role[role] = HttpClient(process, token, tls)
            await asyncio.wait_for(fix.logged_on.wait(), 10)
            clients: list[Client] = [JavaClient(driver, self._java.node), http_by_role[role], fix]
            for client in clients:
                reply = await client.submit_group(key := create_key(), LEGS)
                self._expect_reply(f"submission by {role}", client, reply, "REJECTED", "FORBIDDEN")
                self._expect_reply(f"{role} starts nothing", client, await client.get_status(key), "NOT_FOUND")
                self._expect_reply(f"read by {role}", client, await client.get_status(own_key), "COMMITTED")
            fix.close()
            await driver.close()
        await self._check_halt_owners(http_by_role)

    async def _check_halt_owners(self, http_by_role: dict[str, HttpClient]) -> None:
        async def expect_code(role: str, method: str, query: str, expected: int) -> Json:
            http_code, body = await http_by_role[role].send_request(method, f"/v1/kill-switch{query}")
            self._expect_equal(f"{method} /v1/kill-switch{query} by {role}", http_code, expected)
            document: Json = json.loads(body)
            return document

        own_query, roles = f"?account={DESK_ACCOUNT}", ("reader", "trader", "risk", "admin")
        await expect_code("reader", "PUT", own_query, 403)
        for role, query in itertools.product(roles[:-1], ("", f"?account={OTHER_ACCOUNT}")):
            await expect_code(role, "PUT", query, 403)
        for index, owner in enumerate(roles[1:], 1):
            await expect_code(owner, "PUT", own_query, 200)
            # A later halt by a trader has a new ID, and leaves the owner unchanged.
            lift_query = f"{own_query}&haltId={(await expect_code('trader', 'PUT', own_query, 200))['haltId']}"
            for role in roles[:index]:
                await expect_code(role, "DELETE", lift_query, 403)
            await self._expect_submissions(f"halt by {owner}", create_key(), LEGS, "REFUSED", "HALTED")
            await expect_code(owner, "DELETE", lift_query, 200)
            await self._commit_group(DESK_ACCOUNT)

    async def _check_kill_switch(self, own_key: GroupKey) -> None:
        await self._run_command("kill-switch on")
        await self._expect_submissions("kill switch", create_key(), LEGS, "REFUSED", "HALTED")
        for command in (f"kill-switch on --account {DESK_ACCOUNT}", "kill-switch off", "cluster down", "cluster up"):
            await self._run_command(command)
        await self._wait_for_logons()
        await self._java.read_feed("")  # Returns once the Java client has reached every shard again.
        await self._expect_submissions("account kill switch after a restart", create_key(), LEGS, "REFUSED", "HALTED")
        await self._expect_submissions("known ID under the kill switch", own_key, LEGS, "COMMITTED")
        await self._commit_group(OTHER_ACCOUNT)

    async def _check_revocation(self, own_key: GroupKey) -> None:
        await self._run_command("token revoke desk")
        for client in (self._java, self._http):
            self._expect_reply("revoked token", client, await client.get_status(own_key), "REJECTED")
        await asyncio.sleep(2)  # The gateway process rereads the tokens once a second.
        reply = await self._gateway_http.get_status(own_key)
        self._expect_reply("revoked token", self._gateway_http, reply, "REJECTED")
        logged_on_nodes = [client.node for client in self._fix_clients if client.logged_on.is_set()]
        self._expect_equal("FIX sessions of a revoked token", logged_on_nodes, [])


async def check_contract(deployment: Deployment) -> Json:
    token = deployment.create_token("desk", DESK_ACCOUNT)
    driver = await JavaDriver.start_process(deployment, token)
    audit = ContractAudit(deployment, token, driver)
    await audit.check_all_rules()
    await driver.close()
    return {"passed": not audit.failures, "assertionCount": audit.assertion_count, "failures": audit.failures}
