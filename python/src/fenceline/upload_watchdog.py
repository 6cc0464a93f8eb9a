"""Ends an upload to a host that drops packets. Linux only."""

import contextlib
import socket
import struct
import threading
import time

_POLL_INTERVAL_SECONDS = 0.5
# tcpi_retransmits, tcpi_probes and tcpi_last_ack_recv of Linux's struct tcp_info.
_TCP_INFO = struct.Struct("=2xBB52xI")


class UploadWatchdog:
    """Shuts `connection` down once its peer has acknowledged nothing for `timeout_millis`.

    TCP_USER_TIMEOUT would also end an upload to a gateway that is alive but reads slowly.
    """

    def __init__(self, connection: socket.socket, timeout_millis: int) -> None:
        self._connection = connection
        self._timeout_millis = timeout_millis
        self._is_stopped = False
        threading.Thread(target=self._poll_until_stopped, daemon=True).start()

    def stop(self) -> None:
        self._is_stopped = True

    def _poll_until_stopped(self) -> None:
        with contextlib.suppress(OSError):  # The connection is closed.
            while not self._is_stopped:
                if self._is_peer_silent():
                    # SSLSocket.shutdown would discard the TLS state that the writer uses.
                    socket.socket.shutdown(self._connection, socket.SHUT_RDWR)
                    return
                time.sleep(_POLL_INTERVAL_SECONDS)

    def _is_peer_silent(self) -> bool:
        info = self._connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        retransmit_count, probe_count, silence_millis = _TCP_INFO.unpack(info)
        # A peer with a full buffer answers each window probe, but the probes can be minutes apart.
        return bool(
            max(retransmit_count, probe_count) > 1 and silence_millis >= self._timeout_millis
        )
