"""The connections to a cluster's gateways."""

import json
import random
import ssl
import threading
import time
from collections.abc import Iterator, Sequence
from decimal import Decimal
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from os import PathLike
from urllib.parse import urlsplit

from leglock.model import Json, Problem, RequestError

CONNECT_TIMEOUT_SECONDS = 2

# A gateway closes a connection after 60 s without a request.
MAX_IDLE_SECONDS = 30

# A stream has an event at least once a second.
STREAM_TIMEOUT_SECONDS = 5


class NotSentError(RequestError):
    """No connection was established, so the gateway has not seen the request."""


def parse_json(text: bytes) -> Json:
    document = json.loads(text, parse_float=Decimal)
    if not isinstance(document, dict):
        raise ValueError(f"expected a JSON object, but got {text[:100]!r}")
    return document


def raise_problem(response: HTTPResponse, body: bytes) -> None:
    # An error in another form is a proxy's, which says nothing about the request.
    if response.headers.get_content_type() != "application/problem+json":
        raise HTTPException(f"HTTP status {response.status}: {body[:100]!r}")
    raise RequestError(Problem.from_json(parse_json(body)))


class Gateway:
    """One gateway or node. Its methods raise RequestError for any failure."""

    def __init__(self, url: str, token: str, tls: ssl.SSLContext) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.path.strip("/"):
            raise ValueError(f'the URL "{url}" is invalid: expected http://HOST:PORT or https://HOST:PORT')
        self.url = url
        self._host, self._port = parts.hostname, parts.port
        self._tls = tls if parts.scheme == "https" else None
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._lock = threading.Lock()
        self._idle_connections: list[tuple[float, HTTPConnection]] = []

    def send_request(self, path: str, body: Json | None, timeout_seconds: float) -> Json:
        """Sends a POST, or a GET if `body` is None."""
        connection = self._take_idle_connection() or self._open_connection()
        try:
            response = self._start_request(connection, path, body, timeout_seconds)
            content = response.read()
            if response.status != 200:
                raise_problem(response, content)
            return parse_json(content)
        except (OSError, HTTPException, ValueError) as error:
            connection.close()
            self.close()
            raise RequestError(self._describe_failure(error)) from error
        except KeyboardInterrupt:
            connection.close()
            raise
        finally:
            if connection.sock is not None:
                with self._lock:
                    self._idle_connections.append((time.monotonic(), connection))

    def read_events(self, path: str) -> Iterator[tuple[str, Json]]:
        """Yields the type and the data of each server-sent event. It ends only with an error."""
        connection = self._open_connection()
        try:
            with self._start_request(connection, path, None, STREAM_TIMEOUT_SECONDS) as response:
                if response.status != 200:
                    raise_problem(response, response.read())
                fields: dict[bytes, bytes] = {}
                for line in response:
                    if line != b"\n":
                        name, _, value = line.partition(b":")
                        fields[name] = value.strip()
                    elif b"data" in fields:
                        yield fields.get(b"event", b"").decode(), parse_json(fields[b"data"])
                        fields = {}
            raise HTTPException("the stream has ended")
        except (OSError, HTTPException, ValueError) as error:
            raise RequestError(self._describe_failure(error)) from error
        finally:
            connection.close()

    def close(self) -> None:
        with self._lock:
            while self._idle_connections:
                self._idle_connections.pop()[1].close()

    def _take_idle_connection(self) -> HTTPConnection | None:
        with self._lock:
            while self._idle_connections:
                idle_since, connection = self._idle_connections.pop()
                if time.monotonic() - idle_since < MAX_IDLE_SECONDS:
                    return connection
                connection.close()
        return None

    def _open_connection(self) -> HTTPConnection:
        connection = (HTTPSConnection(self._host, self._port, timeout=CONNECT_TIMEOUT_SECONDS, context=self._tls)
                      if self._tls else HTTPConnection(self._host, self._port, timeout=CONNECT_TIMEOUT_SECONDS))
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            raise NotSentError(self._describe_failure(error)) from error
        return connection

    def _start_request(self, connection: HTTPConnection, path: str, body: Json | None,
                       timeout_seconds: float) -> HTTPResponse:
        connection.sock.settimeout(timeout_seconds)
        method, content = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
        connection.request(method, path, content, self._headers)
        return connection.getresponse()

    def _describe_failure(self, error: Exception) -> Problem:
        return Problem(None, "CONNECTION_FAILED", f"{self.url}: {error or type(error).__name__}")


class Gateways:
    """Selects one gateway at random, so that clients spread, and keeps it until it fails."""

    def __init__(self, urls: Sequence[str], token: str, ca_file: str | PathLike[str] | None) -> None:
        if isinstance(urls, str) or not urls:
            raise ValueError(f"urls is {urls!r}: expected a list of at least one URL")
        tls = ssl.create_default_context(cafile=ca_file)
        self._gateways = [Gateway(url, token.strip(), tls) for url in random.sample(list(urls), len(urls))]
        self.current = self._gateways[0]

    def __len__(self) -> int:
        return len(self._gateways)

    def skip_gateway(self, gateway: Gateway) -> None:
        if self.current is gateway:
            self.current = self._gateways[(self._gateways.index(gateway) + 1) % len(self._gateways)]

    def close(self) -> None:
        for gateway in self._gateways:
            gateway.close()
