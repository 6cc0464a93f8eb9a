"""HTTP connections that soon notice a host that drops packets."""

import queue
import socket
import ssl
import sys
from collections.abc import Iterator
from typing import Any

import urllib3
from urllib3 import Timeout
from urllib3.connection import HTTPConnection, HTTPSConnection

from fenceline.config import ClientConfig
from fenceline.packed_windows import CONTENT_CODING
from fenceline.read_watchdog import register_socket
from fenceline.upload_watchdog import UploadWatchdog

_MAX_IDLE_CONNECTION_COUNT = 16
_CONNECT_TIMEOUT_SECONDS = 3
_SILENCE_TIMEOUT_MILLIS = 5_000
_WRITE_SLICE_BYTE_COUNT = 64 << 10
# A Python that was built against old headers, such as conda-forge's, lacks this constant.
_TCP_NOTSENT_LOWAT = getattr(socket, "TCP_NOTSENT_LOWAT", 25 if sys.platform == "linux" else None)


def create_pool(config: ClientConfig) -> urllib3.PoolManager:
    pool = urllib3.PoolManager(
        headers={"Authorization": f"Bearer {config.token}", "Accept-Encoding": CONTENT_CODING},
        maxsize=_MAX_IDLE_CONNECTION_COUNT,
        retries=False,
        socket_options=_list_socket_options(),
        ssl_context=ssl.create_default_context(cadata=config.ca_certificate)
        if config.ca_certificate
        else None,
    )
    pool.pool_classes_by_scheme = {"http": _Pool, "https": _TlsPool}
    return pool


class _PromptConnection(HTTPConnection):
    """Limits the time to connect, including a TLS handshake, separately from that of a write."""

    _upload_watchdog: UploadWatchdog | None = None

    def connect(self) -> None:
        write_timeout = self.timeout
        self.timeout = _CONNECT_TIMEOUT_SECONDS
        try:
            super().connect()
        finally:
            self.timeout = write_timeout
        if self.sock:
            self.sock.settimeout(Timeout.resolve_default_timeout(write_timeout))

    def request(self, method: str, url: str, body: Any = None, *args: Any, **kwargs: Any) -> None:
        """Limit how long sent bytes stay unacknowledged. A gateway can make an upload wait."""
        if self.sock is None:
            self.connect()
        if self.sock and hasattr(socket, "TCP_USER_TIMEOUT"):
            is_upload = isinstance(body, Iterator)
            millis = 0 if is_upload else _SILENCE_TIMEOUT_MILLIS
            self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, millis)
            if is_upload:
                self._upload_watchdog = UploadWatchdog(self.sock, _SILENCE_TIMEOUT_MILLIS)
        super().request(method, url, body, *args, **kwargs)

    def getresponse(self) -> urllib3.HTTPResponse:  # type: ignore[override]
        if self.sock:
            register_socket(self.sock)
        try:
            return super().getresponse()
        finally:
            if self._upload_watchdog:
                self._upload_watchdog.stop()

    def send(self, data: Any) -> None:
        """Write `data` in slices, because the socket's timeout covers one whole `sendall`."""
        view = memoryview(data)
        for offset in range(0, len(view), _WRITE_SLICE_BYTE_COUNT):
            super().send(view[offset : offset + _WRITE_SLICE_BYTE_COUNT])


class _PromptTlsConnection(_PromptConnection, HTTPSConnection):
    pass


class _ConnectionStack:
    """The idle connections. An interrupt can leave the lock of a `queue.LifoQueue` held for ever.

    Each list operation is atomic. Concurrent calls of `put` can exceed `maxsize` slightly.
    """

    def __init__(self, maxsize: int) -> None:
        self._max_size = maxsize
        self._connections: list[HTTPConnection | None] = []

    def put(self, connection: HTTPConnection | None, block: bool = False) -> None:
        if len(self._connections) >= self._max_size:
            raise queue.Full
        self._connections.append(connection)

    def get(self, block: bool = False, timeout: float | None = None) -> HTTPConnection | None:
        try:
            return self._connections.pop()
        except IndexError:
            raise queue.Empty from None

    def qsize(self) -> int:
        return len(self._connections)


class _Pool(urllib3.HTTPConnectionPool):
    QueueCls = _ConnectionStack  # type: ignore[assignment]
    ConnectionCls = _PromptConnection


class _TlsPool(urllib3.HTTPSConnectionPool):
    QueueCls = _ConnectionStack  # type: ignore[assignment]
    ConnectionCls = _PromptTlsConnection


def _list_socket_options() -> list[tuple[int, int, int]]:
    """Make the kernel close a connection whose peer acknowledges nothing for 5 seconds."""
    tcp_options = {
        "TCP_NODELAY": 1,
        "TCP_KEEPIDLE": 2,
        "TCP_KEEPALIVE": 2,  # The name of TCP_KEEPIDLE on macOS.
        "TCP_KEEPINTVL": 1,
        "TCP_KEEPCNT": 3,
    }
    options: list[tuple[int, int, int]] = [(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)] + [
        (socket.IPPROTO_TCP, getattr(socket, name), value)
        for name, value in tcp_options.items()
        if hasattr(socket, name)
    ]
    if _TCP_NOTSENT_LOWAT:
        # Bytes that are unsent after the last write count against the read timeout.
        options.append((socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, 2 * _WRITE_SLICE_BYTE_COUNT))
    return options
