"""Ends a long wait for a gateway that has stopped answering pings."""

import contextlib
import socket
import threading
from collections.abc import Callable, Iterator
from contextvars import ContextVar

_WATCHED_SOCKETS: ContextVar[list[socket.socket]] = ContextVar("watched_sockets")


def register_socket(connection: socket.socket) -> None:
    """Add `connection` to this thread's `watch_reads`, if one is active."""
    _WATCHED_SOCKETS.get([]).append(connection)


@contextlib.contextmanager
def watch_reads(interval_seconds: float, is_ping_unanswered: Callable[[], bool]) -> Iterator[None]:
    sockets: list[socket.socket] = []
    stop_event = threading.Event()

    def ping_until_stopped() -> None:
        while not stop_event.wait(interval_seconds):
            if sockets and is_ping_unanswered() and not stop_event.is_set():
                with contextlib.suppress(OSError):  # The connection is closed.
                    # SSLSocket.shutdown would discard the TLS state that the reader uses.
                    socket.socket.shutdown(sockets[-1], socket.SHUT_RDWR)

    token = _WATCHED_SOCKETS.set(sockets)
    try:
        threading.Thread(target=ping_until_stopped, daemon=True).start()
        yield
    finally:
        stop_event.set()
        _WATCHED_SOCKETS.reset(token)
