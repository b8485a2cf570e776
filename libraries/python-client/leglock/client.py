"""Submissions, reads and the outcome stream, with their retries."""

import itertools
import logging
import math
import random
import time
from collections.abc import Iterator, Sequence
from datetime import date
from os import PathLike
from urllib.parse import urlencode

from leglock.gateways import Gateway, Gateways, NotSentError
from leglock.markets import CreditUse, Instrument, Limits, Venue
from leglock.model import Batch, Group, Json, Problem, RequestError, Result, Status

FIRST_CURSOR = ""
LATEST_CURSOR = "latest"

# How long a gateway may take to answer, beyond the start timeout, before the next one is asked.
ANSWER_TIMEOUT_SECONDS = 2
# A gateway waits up to 2 s for the shards before it lists the venues.
VENUE_ANSWER_TIMEOUT_SECONDS = 2 + ANSWER_TIMEOUT_SECONDS
MIN_BACKOFF_SECONDS = 0.02
MAX_BACKOFF_SECONDS = 1
MAX_START_TIMEOUT_SECONDS = 60

# A stream that is interrupted this often continues at the next gateway, which may reach every shard.
MAX_INTERRUPTION_COUNT = 3

# Another gateway may serve a request that failed with one of these codes.
GATEWAY_FAILURE_CODES = {"CONNECTION_FAILED", "NOT_READY", "NO_QUORUM", "UNKNOWN"}

LOG = logging.getLogger("leglock")


def format_query(**parameters: object) -> str:
    return urlencode({name: value for name, value in parameters.items() if value})


def may_have_started(error: RequestError) -> bool:
    http_status = error.problem.http_status
    return not isinstance(error, NotSentError) and (http_status is None or (http_status >= 500 and http_status != 503))


class Client:
    """A connection to a cluster, which threads may share.

    `urls` are those of gateways or nodes. `ca_file` is the cluster's ca.pem, for https URLs.
    """

    def __init__(self, urls: Sequence[str], token: str, ca_file: str | PathLike[str] | None = None) -> None:
        self._gateways = Gateways(urls, token, ca_file)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._gateways.close()

    def submit_group(self, group: Group, start_timeout_seconds: float = 1, result_timeout_seconds: float = 15) -> Result:
        """Submits `group`, and repeats that under the same ID until it has an outcome or a timeout ends.

        REFUSED and REJECTED mean that this call started nothing. After an unanswered attempt, the status is instead
        UNKNOWN, and each further attempt has a new start timeout: the first one may still start the group.
        """
        if not 0.001 <= start_timeout_seconds <= MAX_START_TIMEOUT_SECONDS:
            raise ValueError(
                f"start_timeout_seconds is {start_timeout_seconds}: expected 0.001 to {MAX_START_TIMEOUT_SECONDS}")
        document = group.to_json()
        start_deadline = time.monotonic() + start_timeout_seconds
        result_deadline = start_deadline + result_timeout_seconds
        is_unanswered = False
        attempt_count = 0
        while True:
            gateway = self._gateways.current
            timeout_seconds = start_timeout_seconds if is_unanswered else max(0.001, start_deadline - time.monotonic())
            try:
                return Result.from_json(gateway.send_request(
                    "/v1/groups", document | {"timeoutMs": math.ceil(1000 * timeout_seconds)},
                    timeout_seconds + ANSWER_TIMEOUT_SECONDS))
            except RequestError as error:
                problem = error.problem
                is_unanswered |= may_have_started(error)
            attempt_count += 1
            if problem.is_transient and self._wait_for_retry(
                    gateway, problem, attempt_count, result_deadline if is_unanswered else start_deadline):
                continue
            # The ID of a conflict has begun with other legs, so no attempt can have started these.
            if is_unanswered and problem.code != "CONFLICT":
                return Result(Status.UNKNOWN, problem=problem)
            is_refused = problem.is_transient or problem.code == "LIMIT_EXCEEDED"
            return Result(Status.REFUSED if is_refused else Status.REJECTED, problem=problem)

    def get_status(self, account: str, group_id: str, trade_date: date | None = None,
                   timeout_seconds: float = 15) -> Result:
        """Returns the outcome, PENDING or NOT_FOUND, which is not final. Raises RequestError for any other answer."""
        path = "/v1/groups?" + format_query(account=account, id=group_id, tradeDate=trade_date)
        try:
            return Result.from_json(self._read_json(path, timeout_seconds))
        except RequestError as error:
            if error.problem.code == "NOT_FOUND":
                return Result(Status.NOT_FOUND, problem=error.problem)
            raise

    def list_venues(self, timeout_seconds: float = 15) -> list[Venue]:
        document = self._read_json("/v1/venues", timeout_seconds, VENUE_ANSWER_TIMEOUT_SECONDS)
        return [Venue.from_json(venue) for venue in document["venues"]]

    def list_instruments(self, venue: str, timeout_seconds: float = 15) -> list[Instrument]:
        """Returns the instruments of `venue` that are not retired. `timeout_seconds` applies to each page."""
        instruments: list[Instrument] = []
        cursor = FIRST_CURSOR
        while cursor is not None:
            page = self._read_json("/v1/instruments?" + format_query(venue=venue, cursor=cursor), timeout_seconds)
            instruments += map(Instrument.from_json, page["instruments"])
            cursor = page["cursor"]
        return instruments

    def get_limits(self, account: str, timeout_seconds: float = 15) -> Limits:
        return Limits.from_json(self._read_json("/v1/limits?" + format_query(account=account), timeout_seconds))

    def list_credit_uses(self, account: str, trade_date: date | None = None,
                         timeout_seconds: float = 15) -> list[CreditUse]:
        """Returns the use of each credit limit of `account` on `trade_date`, by default the UTC day."""
        document = self._read_json("/v1/credit?" + format_query(account=account, tradeDate=trade_date), timeout_seconds)
        return [CreditUse.from_json(use) for use in document["limits"]]

    def follow_outcomes(self, cursor: str, account: str | None = None) -> Iterator[Batch]:
        """Yields each outcome after `cursor` exactly once, and an empty batch about once a second.

        It reconnects without limit, with a logged warning. Raises RequestError if the token or the cursor is invalid.
        """
        failure_count = 0
        while True:
            gateway = self._gateways.current
            try:
                for batch in self._read_batches(gateway, cursor, account):
                    cursor, failure_count = batch.cursor, 0
                    yield batch
            except RequestError as error:
                if not error.problem.is_transient:
                    raise
                LOG.warning("the outcome stream reconnects after %s", error)
                failure_count += 1
                self._gateways.skip_gateway(gateway)
                self._wait_for_retry(gateway, error.problem, failure_count, math.inf)

    def _read_json(self, path: str, timeout_seconds: float,
                   answer_timeout_seconds: float = ANSWER_TIMEOUT_SECONDS) -> Json:
        """Repeats a GET after each transient failure, until `timeout_seconds` have passed."""
        deadline = time.monotonic() + timeout_seconds
        attempt_count = 0
        while True:
            gateway = self._gateways.current
            try:
                return gateway.send_request(path, None, answer_timeout_seconds)
            except RequestError as error:
                attempt_count += 1
                if not (error.problem.is_transient
                        and self._wait_for_retry(gateway, error.problem, attempt_count, deadline)):
                    raise

    @staticmethod
    def _read_batches(gateway: Gateway, cursor: str, account: str | None) -> Iterator[Batch]:
        interruption_counter = itertools.count(1)
        for event_type, data in gateway.read_events("/v1/outcomes/stream?" + format_query(cursor=cursor, account=account)):
            if not event_type:
                yield Batch.from_json(data)
            elif event_type == "failure" or (
                    event_type == "interruption" and next(interruption_counter) >= MAX_INTERRUPTION_COUNT):
                raise RequestError(Problem.from_json(data))

    def _wait_for_retry(self, gateway: Gateway, problem: Problem, attempt_count: int, deadline: float) -> bool:
        """Selects the gateway for the next attempt, and returns False if that would start after `deadline`."""
        is_gateway_failure = problem.code in GATEWAY_FAILURE_CODES
        if is_gateway_failure:
            self._gateways.skip_gateway(gateway)
        if is_gateway_failure and attempt_count < len(self._gateways):
            delay_seconds = 0.0
        else:
            backoff_seconds = min(MAX_BACKOFF_SECONDS, MIN_BACKOFF_SECONDS * 2 ** min(attempt_count, 10))
            delay_seconds = max(problem.retry_after_seconds, random.uniform(0.5, 1) * backoff_seconds)
        if time.monotonic() + delay_seconds >= deadline:
            return False
        time.sleep(delay_seconds)
        return True
