"""HTTP calls that fail over between gateways."""

import json
import logging
import os
import random
import time
import warnings
from collections.abc import Callable, Iterable, Mapping
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field
from typing import TypeVar
from urllib.parse import unquote

import pyarrow as pa
import urllib3
from urllib3 import BaseHTTPResponse
from urllib3.exceptions import ConnectTimeoutError, HTTPError, ProtocolError, ReadTimeoutError

from fenceline.config import ClientConfig
from fenceline.connections import create_pool
from fenceline.encoding import Json, encode_json, encode_query
from fenceline.errors import FencelineError, UnavailableError, create_error
from fenceline.packed_windows import CONTENT_CODING, open_packed_stream
from fenceline.read_watchdog import watch_reads

T = TypeVar("T")

_LOGGER = logging.getLogger("fenceline")
_MAX_BACKOFF_SECONDS = 0.5
_WRITE_TIMEOUT_SECONDS = 120
_PING_INTERVAL_SECONDS = 10
_SLOW_MOVE_INTERVAL_SECONDS = 10


@dataclass(frozen=True)
class Request:
    """An idempotent request: a POST if it has a body. Each attempt calls `create_body` again."""

    path: str
    query: Mapping[str, object] = field(default_factory=dict)
    create_body: Callable[[], bytes | Iterable[bytes]] | None = None
    timeout_seconds: float = 60
    is_deletion: bool = False
    waits_for_queue: bool = True

    def get_method(self) -> str:
        return "DELETE" if self.is_deletion else "POST" if self.create_body else "GET"

    def create_timeout(self) -> urllib3.Timeout:
        # urllib3 applies the connect timeout to each write. The pool limits connecting.
        limit = min(_WRITE_TIMEOUT_SECONDS, self.timeout_seconds)
        return urllib3.Timeout(connect=limit, read=self.timeout_seconds)


_PING = Request("/v1/ping")


class Transport:
    """Uses one gateway until it fails, then repeats the request on the next. Thread-safe."""

    def __init__(self, config: ClientConfig, retry_timeout_seconds: float) -> None:
        self._gateways = config.gateways
        self._gateway_index = random.randrange(len(config.gateways))
        self._retry_timeout_seconds = retry_timeout_seconds
        self._has_connected = False
        self._next_slow_move_time = time.monotonic()
        self._config = config
        self._pool = create_pool(config)
        self._pool_process_id = os.getpid()

    def __reduce__(self) -> tuple[type["Transport"], tuple[ClientConfig, float], dict[str, bool]]:
        """Pickle without the connections, so that a client or run can be passed to a process."""
        state = {"_has_connected": self._has_connected}
        return Transport, (self._config, self._retry_timeout_seconds), state

    def post_json(self, path: str, body: Mapping[str, object], timeout_seconds: float = 60) -> Json:
        return self.fetch_json(Request(path, {}, encode_json(body).encode, timeout_seconds))

    def fetch_json(self, request: Request) -> Json:
        return dict(json.loads(self.fetch_text(request)))

    def fetch_text(self, request: Request) -> str:
        return self._call_with_failover(request, lambda response: response.read().decode())

    def fetch_table(self, request: Request) -> pa.Table:
        return self.fetch_batches(request, pa.RecordBatchReader.read_all)

    def fetch_batches(self, request: Request, convert: Callable[[pa.RecordBatchReader], T]) -> T:
        """Convert an Arrow stream as it arrives. A download that breaks midway starts again."""

        def read_batches(response: BaseHTTPResponse) -> T:
            with response:
                is_packed = response.headers.get("Content-Encoding") == CONTENT_CODING
                result = convert(
                    (open_packed_stream if is_packed else pa.ipc.open_stream)(response)
                )
                response.read()  # Raises unless the final HTTP chunk arrives.
            if note := response.headers.get("Fenceline-Note"):
                warnings.warn(f"{unquote(request.path)}: {note}", stacklevel=1)
            return result

        return self._call_with_failover(request, read_batches)

    def open_stream(self, request: Request) -> BaseHTTPResponse:
        """Return a successful response whose body the caller reads and closes."""
        return self._call_with_failover(request, lambda response: response)

    def fetch_file_url(self, request: Request) -> str:
        """Return the URL of the file that `request` describes, on the current gateway."""
        location = self.fetch_json(request)
        if note := location.get("note"):
            warnings.warn(f"{unquote(request.path)}: {note}", stacklevel=3)
        return f"{self._gateways[self._gateway_index]}{location['path']}"

    def select_next_gateway(self) -> None:
        self._gateway_index = (self._gateway_index + 1) % len(self._gateways)

    def _leave_slow_gateway(self, gateway: str) -> None:
        """If all hosts are slow, frequent moves would only lose connections and caches."""
        is_current = gateway == self._gateways[self._gateway_index]
        if is_current and time.monotonic() >= self._next_slow_move_time:
            self._next_slow_move_time = time.monotonic() + _SLOW_MOVE_INTERVAL_SECONDS
            self.select_next_gateway()

    def _get_pool(self) -> urllib3.PoolManager:
        """Return this process's pool. Inherited sockets carry other processes' responses."""
        if self._pool_process_id != os.getpid():
            self._pool = create_pool(self._config)
            self._pool_process_id = os.getpid()
        return self._pool

    def _call_with_failover(self, request: Request, consume: Callable[[BaseHTTPResponse], T]) -> T:
        """A cluster that states a delay is working off its queue, so no timeout applies."""
        while True:
            try:
                return self._call_until_answered(request, consume)
            except UnavailableError as error:
                can_wait = request.waits_for_queue and self._retry_timeout_seconds != 0
                if error.retry_after_seconds is None or not can_wait:
                    raise
                _LOGGER.warning(
                    "%s. Trying again in %d s", error.message, error.retry_after_seconds
                )
                time.sleep(error.retry_after_seconds)

    def _call_until_answered(self, request: Request, consume: Callable[[BaseHTTPResponse], T]) -> T:
        outage_start_time = time.monotonic()
        first_index = self._gateway_index
        attempt_count = 0
        while True:
            attempt_count += 1
            index = (first_index + attempt_count - 1) % len(self._gateways)
            self._gateway_index = index
            try:
                with self._watch_gateway(self._gateways[index], request):
                    return self._call_gateway(self._gateways[index], request, consume)
            except UnavailableError as error:
                if attempt_count == 1:
                    # The time that the first attempt spent in a transfer is no part of the outage.
                    is_timeout = isinstance(error.__context__, ReadTimeoutError)
                    silence_seconds = request.timeout_seconds if is_timeout else 0
                    outage_start_time = max(outage_start_time, time.monotonic() - silence_seconds)
                deadline = outage_start_time + self._retry_timeout_seconds
                # Before the first contact, a stopped cluster is reported after one round.
                has_time_left = self._has_connected and time.monotonic() < deadline
                is_exhausted = attempt_count >= len(self._gateways) and not has_time_left
                if is_exhausted or error.code == "QUOTA_EXCEEDED" or error.retry_after_seconds:
                    raise
            if attempt_count % len(self._gateways) == 0:
                time.sleep(min(_MAX_BACKOFF_SECONDS, 0.02 * attempt_count))

    def _watch_gateway(self, gateway: str, request: Request) -> AbstractContextManager[None]:
        """A timeout that is longer than a ping's applies only while the gateway answers pings."""
        if len(self._gateways) == 1 or request.timeout_seconds <= _PING.timeout_seconds:
            return nullcontext()
        interval_seconds = min(_PING_INTERVAL_SECONDS, _PING.timeout_seconds)
        return watch_reads(interval_seconds, lambda: self._is_ping_unanswered(gateway))

    def _is_ping_unanswered(self, gateway: str) -> bool:
        """Repeat a ping that ends at the shorter timeout for connecting."""
        deadline = time.monotonic() + _PING.timeout_seconds
        while time.monotonic() < deadline:
            try:
                self._call_gateway(gateway, _PING, lambda response: response.read())
                return False
            except FencelineError as error:
                # A refused connection raises a subclass of ConnectTimeoutError.
                if type(error.__context__) not in (ReadTimeoutError, ConnectTimeoutError):
                    return False
        return True

    def _call_gateway(
        self, gateway: str, request: Request, consume: Callable[[BaseHTTPResponse], T]
    ) -> T:
        try:
            response = self._get_pool().request(
                request.get_method(),
                f"{gateway}{request.path}?{encode_query(request.query)}".removesuffix("?"),
                body=request.create_body() if request.create_body else None,
                timeout=request.create_timeout(),
                preload_content=False,
                redirect=False,
            )
            self._has_connected = True
            # http.client takes the end of the stream for the end of the headers.
            if not response.chunked and response.length_remaining is None:
                response.close()
                raise ProtocolError(
                    f"its response with status {response.status} has neither Content-Length"
                    " nor chunked encoding, so it may be truncated"
                )
            if response.status != 200:
                raise _read_error(gateway, response)
            if "Fenceline-Slow-Host" in response.headers:
                self._leave_slow_gateway(gateway)
            return consume(response)
        except HTTPError as error:
            self._has_connected |= isinstance(error, ReadTimeoutError)
            message = f"Gateway {gateway} is unreachable: {error}"
            raise UnavailableError("UNAVAILABLE", message) from None


def _read_error(gateway: str, response: BaseHTTPResponse) -> FencelineError:
    try:
        error = create_error(json.loads(response.read()), response.status)
        delay = response.headers.get("Retry-After", "")
        if isinstance(error, UnavailableError) and error.code == "OVERLOADED" and delay.isdecimal():
            error.retry_after_seconds = int(delay) or None
        return error
    except (ValueError, KeyError, TypeError):
        message = f"Gateway {gateway} answered with HTTP status {response.status}"
        is_retryable = response.status >= 500
        code = "UNAVAILABLE" if is_retryable else "INVALID_ARGUMENT"
        return create_error({"code": code, "message": message, "retryable": is_retryable})
