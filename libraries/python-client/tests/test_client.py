"""The client's retries, against gateways that answer from a script."""

import json
import socket
import threading
import unittest
from dataclasses import replace
from datetime import date
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import islice

from leglock import LATEST_CURSOR, Client, Group, Leg, RequestError, Side, Status, VenueState

GROUP = Group("A0007", "basket-1", [Leg("V00", "S0001", Side.BUY, 10, Decimal("1E-8")),
                                    Leg("V01", "S0002", Side.SELL, 10, "99.75")])
OUTCOME = {"id": "basket-1", "account": "A0007", "status": "COMMITTED", "reason": None, "legs": [
    {"venue": "V01", "symbol": "S0002", "side": "SELL", "quantity": 0.3,
     "fills": [{"quantity": 0.1, "price": "100.01"}, {"quantity": 0.2, "price": "100.00"}]}]}
COMMITTED = (200, "application/json", json.dumps(OUTCOME))
DISCONNECT = None


def format_problem(status, code):
    return json.dumps({"status": status, "code": code, "detail": "text"})


def create_problem(status, code):
    return status, "application/problem+json", format_problem(status, code)


def create_answer(document):
    return 200, "application/json", json.dumps(document)


def format_batch(cursor):
    return "id: %s\ndata: %s\n\n" % (cursor, json.dumps({"cursor": cursor, "atEnd": True, "groups": [OUTCOME]}))


class ClientTest(unittest.TestCase):
    def start_gateway(self, *answers):
        """Returns the URL of a gateway that gives `answers` in order, and then repeats the last."""
        self.requests = requests = []

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                requests.append(json.loads(body) if body else self.path)
                answer = answers[min(len(requests), len(answers)) - 1]
                if answer is not DISCONNECT:
                    self.send_response(answer[0])
                    self.send_header("Content-Type", answer[1])
                    self.end_headers()
                    self.wfile.write(answer[2].encode())

            do_GET = do_POST

            def log_message(self, *arguments):
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def reserve_closed_url(self):
        unused_socket = socket.socket()
        unused_socket.bind(("127.0.0.1", 0))
        self.addCleanup(unused_socket.close)
        return f"http://127.0.0.1:{unused_socket.getsockname()[1]}"

    def test_reads_every_page_of_instruments_through_a_refusal(self):
        instrument = {"symbol": "BTC", "status": "ACTIVE", "currency": "USD", "tickSize": "0.01", "lotSize": "0.00000001",
                      "multiplier": "1", "referencePrice": "60000.00", "securityType": "FXSPOT"}
        url = self.start_gateway(create_answer({"instruments": [], "cursor": "1000"}), create_problem(429, "RATE_LIMITED"),
                                 create_answer({"instruments": [instrument], "cursor": None}))

        [result] = Client([url], "token").list_instruments("V00", 60)

        self.assertEqual((result.lot_size, result.price_collar, result.attributes),
                         (Decimal("1E-8"), None, {"securityType": "FXSPOT"}))
        self.assertEqual(self.requests, ["/v1/instruments?venue=V00"] + 2 * ["/v1/instruments?venue=V00&cursor=1000"])

    def test_reads_venues_and_limits(self):
        client = Client([self.start_gateway(
            create_answer({"venues": [{"name": "CME", "state": "CLOSED", "opensAt": "2027-01-11T14:30:00Z"}]}),
            create_answer({"account": "A0007", "status": "ACTIVE", "maxQuantity": None, "maxNotional": {"USD": "0.5"},
                           "priceCollarPercent": "5", "maxGroupsPerSecond": None}),
            create_problem(403, "FORBIDDEN"))], "token")

        [venue] = client.list_venues(60)
        limits = client.get_limits("A0007", 60)

        self.assertEqual((venue.state, venue.opens_at.isoformat()), (VenueState.CLOSED, "2027-01-11T14:30:00+00:00"))
        self.assertEqual((limits.max_quantity, limits.max_notional), (None, {"USD": Decimal("0.5")}))
        self.assertRaisesRegex(RequestError, "FORBIDDEN", client.get_limits, "A0008")

    def test_reads_the_use_of_a_shared_credit_limit(self):
        url = self.start_gateway(create_answer({"limits": [
            {"name": "desk", "tradeDate": "2027-01-08", "currency": "USD", "maxNotional": "100", "usedNotional": "0.1"}]}))

        [use] = Client([url], "token").list_credit_uses("A0007", date(2027, 1, 8), 60)

        self.assertEqual((use.account, use.max_notional - use.used_notional), (None, Decimal("99.9")))
        self.assertEqual(self.requests, ["/v1/credit?account=A0007&tradeDate=2027-01-08"])

    def test_retries_the_same_group_with_exact_numbers(self):
        url = self.start_gateway(create_problem(429, "OVERLOADED"), DISCONNECT, create_problem(504, "UNKNOWN"), COMMITTED)
        result = Client([url, self.reserve_closed_url()], "token").submit_group(GROUP, 60)

        self.assertEqual(result.outcome.legs[0].position_change, Decimal("-0.3"))
        self.assertEqual([request | {"timeoutMs": 0} for request in self.requests], 4 * [GROUP.to_json() | {"timeoutMs": 0}])
        self.assertEqual(self.requests[0]["legs"][0]["limitPrice"], "0.00000001")

    def test_sends_the_tag_and_reads_the_amounts_of_an_abort_exactly(self):
        aborted = OUTCOME | {"status": "ABORTED", "availableQuantity": 0.1, "quotedNetCost": "-12.50", "tag": "first"}
        url = self.start_gateway((200, "application/json", json.dumps(aborted)))
        outcome = Client([url], "token").submit_group(replace(GROUP, tag="second"), 60).outcome

        self.assertEqual(self.requests[0]["tag"], "second")
        self.assertEqual((outcome.available_quantity, outcome.quoted_net_cost, outcome.tag),
                         (Decimal("0.1"), Decimal("-12.50"), "first"))

    def test_reports_a_refusal_only_if_every_attempt_was_answered(self):
        unanswered_attempts = [DISCONNECT, create_problem(504, "UNKNOWN"), create_problem(500, "INTERNAL"),
                               (503, "text/html", "a proxy's page"), (200, "application/json", '{"id": ')]
        for problem, expected_status in [(create_problem(503, "HALTED"), Status.REFUSED),
                                         (create_problem(403, "LIMIT_EXCEEDED"), Status.REFUSED),
                                         (create_problem(401, "UNAUTHENTICATED"), Status.REJECTED)]:
            self.assertIs(Client([self.start_gateway(problem)], "token").submit_group(GROUP, 0.1).status, expected_status)
            for unanswered in unanswered_attempts:
                with self.subTest(problem=problem, unanswered=unanswered):
                    client = Client([self.start_gateway(unanswered, problem)], "token")
                    self.assertIs(client.submit_group(GROUP, 0.1, 0.1).status, Status.UNKNOWN)

    def test_refuses_without_a_lookup_if_no_gateway_accepts_a_connection(self):
        result = Client([self.reserve_closed_url()], "token").submit_group(GROUP, 0.1)

        self.assertEqual((result.status, result.problem.looked_up), (Status.REFUSED, False))

    def test_resumes_the_stream_after_its_last_complete_event(self):
        url = self.start_gateway(
            (200, "text/event-stream", format_batch("first") + format_batch("torn")[:-1]),
            (200, "text/event-stream", 3 * f"event: interruption\ndata: {format_problem(503, 'NO_QUORUM')}\n\n"
             + format_batch("skipped")),
            (200, "text/event-stream", format_batch("second")
             + f"event: failure\ndata: {format_problem(401, 'UNAUTHENTICATED')}\n\n"))
        batches = Client([url], "token").follow_outcomes(LATEST_CURSOR)

        with self.assertLogs("leglock"):
            self.assertEqual([batch.cursor for batch in islice(batches, 2)], ["first", "second"])
        self.assertEqual([path.split("=")[1] for path in self.requests], ["latest", "first", "first"])
        self.assertRaisesRegex(RequestError, "UNAUTHENTICATED", next, batches)

    def test_rejects_bad_arguments(self):
        client = Client([self.reserve_closed_url()], "token")
        self.assertRaisesRegex(TypeError, "limit_price is the float 0.1", client.submit_group,
                               Group("A0007", "id", [Leg("V00", "S0001", Side.BUY, 1, 0.1)]))
        self.assertRaisesRegex(ValueError, "start_timeout_seconds is 61", client.submit_group, GROUP, 61)
        self.assertRaisesRegex(ValueError, '"alpha:7406" is invalid', Client, ["alpha:7406"], "token")
        self.assertRaisesRegex(ValueError, "expected a list", Client, "http://alpha:7406", "token")
