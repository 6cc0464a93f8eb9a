"""The history file, and an HTTP client that records failed requests and retries as docs/http.md
prescribes.
"""

import calendar
import http.client
import json
import random
import threading
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime
from functools import lru_cache
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

from history_check.types import Events, JsonObject

MILLISECOND = 10**6
SECOND = 10**9
NO_ANSWER = 0
SUCCESS_STATUSES = (200, 206)
RETRYABLE_STATUSES = (NO_ANSWER, 429, 503)
RETRY_TIMEOUT_SECONDS = 300
LIMITED_USER = "carol"  # The only user whose runs may exceed a quota.
TRANSPORT_ERRORS = (OSError, http.client.HTTPException)


def format_time(nanos: int) -> str:
    return (
        time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(nanos // SECOND)) + f".{nanos % SECOND:09d}Z"
    )


@lru_cache(maxsize=100_000)
def parse_seconds(text: str) -> int:
    return calendar.timegm(datetime.fromisoformat(text).timetuple())


def parse_time(text: str) -> int:
    return parse_seconds(text[:19]) * SECOND + int(text[20:-1].ljust(9, "0"))


class History:
    """Appends one JSON object a line. Thread-safe."""

    def __init__(self, path: Path) -> None:
        self.file = path.open("a")
        self.lock = threading.Lock()
        self.stored_hashes: set[str] = set()

    def write_event(self, kind: str, **fields: Any) -> None:
        line = json.dumps(
            {"kind": kind, "time": time.time_ns(), "client": threading.current_thread().name}
            | fields
        )
        with self.lock:
            self.file.write(line + "\n")
            self.file.flush()


def read_events(path: Path) -> Events:
    events = defaultdict(list)
    with path.open() as file:
        for line in file:
            if line.endswith("\n"):
                event = json.loads(line)
                events[event["kind"]].append(event)
    return events


class RequestError(Exception):
    pass


@dataclass
class Response:
    status: int
    content: bytes
    start_time: int
    content_coding: str | None = None
    attempt_count: int = 1

    def parse_json(self) -> Any:
        return json.loads(self.content)

    def get_text(self) -> str:
        return self.content.decode(errors="replace")

    def get_code(self) -> str | None:
        if self.status in SUCCESS_STATUSES:
            return None
        return self.parse_json().get("code") if self.content.startswith(b"{") else "NO_ANSWER"


class Api:
    """Sends each request to a random gateway, and each repeat to the next one."""

    def __init__(self, config_file: Path, history: History, token: str | None = None) -> None:
        config = json.loads(config_file.read_text())
        self.addresses = [urlsplit(url).netloc for url in config["gateways"]]
        self.token = config["token"] if token is None else token
        self.history = history
        self.gateway_index = 0
        self.failure_time = 0.0

    def select_next_gateway(self) -> None:
        self.gateway_index = (self.gateway_index + 1) % len(self.addresses)
        self.failure_time = time.monotonic()

    def open_response(
        self,
        path: str,
        body: JsonObject | bytes | None = None,
        timeout: float = 6,
        method: str | None = None,
        headers: dict[str, str] | None = None,
        **query: Any,
    ) -> http.client.HTTPResponse:
        if time.monotonic() > self.failure_time + 10:
            self.gateway_index = random.randrange(len(self.addresses))
        query = {name.rstrip("_"): value for name, value in query.items() if value is not None}
        connection = http.client.HTTPConnection(self.addresses[self.gateway_index], timeout=timeout)
        connection.request(
            method or ("GET" if body is None else "POST"),
            f"/v1/{path}?{urlencode(query, doseq=True)}".rstrip("?"),
            json.dumps(body).encode() if isinstance(body, dict) else body,
            {"Authorization": f"Bearer {self.token}", "Connection": "close", **(headers or {})},
        )
        return connection.getresponse()

    def send_once(
        self, path: str, body: JsonObject | bytes | None = None, **options: Any
    ) -> Response:
        start_time = time.time_ns()
        try:
            with self.open_response(path, body, **options) as stream:
                content_coding = stream.getheader("Content-Encoding")
                response = Response(stream.status, stream.read(), start_time, content_coding)
        except TRANSPORT_ERRORS as error:
            response = Response(NO_ANSWER, repr(error).encode(), start_time)
        if response.status not in SUCCESS_STATUSES:
            self.history.write_event(
                "request_error",
                start_time=start_time,
                gateway=self.gateway_index,
                path=path,
                query=options,
                status=response.status,
                error=response.get_text()[:600],
            )
        if response.status in RETRYABLE_STATUSES:
            self.select_next_gateway()
        return response

    def send_request(
        self,
        path: str,
        body: JsonObject | bytes | None = None,
        allowed_codes: Sequence[str] = (),
        **options: Any,
    ) -> Response:
        """Repeats the request until it has a final answer, and raises for a code that is not in
        allowed_codes.
        """
        start_time, attempt_count = time.time_ns(), 1
        while (response := self.send_once(path, body, **options)).status in RETRYABLE_STATUSES:
            if time.time_ns() > start_time + RETRY_TIMEOUT_SECONDS * SECOND:
                raise RequestError(
                    f"{path} had no final answer in {RETRY_TIMEOUT_SECONDS} s: "
                    f"{response.get_text()}"
                )
            time.sleep(min(1, 0.1 * attempt_count))
            attempt_count += 1
        response.start_time, response.attempt_count = start_time, attempt_count
        if response.status not in SUCCESS_STATUSES and response.get_code() not in allowed_codes:
            raise RequestError(
                f"{path} {options} gave {response.status} at attempt {attempt_count}: "
                f"{response.get_text()[:600]}"
            )
        return response

    def fetch_json(self, path: str, body: JsonObject | bytes | None = None, **options: Any) -> Any:
        return self.send_request(path, body, **options).parse_json()
