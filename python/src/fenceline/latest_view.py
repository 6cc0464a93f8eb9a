"""The newest published window, kept current in the client."""

import os
import threading
from collections.abc import Iterator
from typing import Self

from fenceline.encoding import Json
from fenceline.errors import ConflictError
from fenceline.subscription import Window, open_subscription
from fenceline.transport import Transport


class LatestWindowView:
    """Holds the newest window of a subscription, which a background thread reads. Thread-safe."""

    def __init__(self, transport: Transport, source: str, query: Json) -> None:
        self._window: Window | None = None
        self._failure: Exception | None = None
        self._process_id = os.getpid()
        self._is_closed = False
        windows = open_subscription(
            transport, source, query | {"start_at_latest": True}, lambda: self._is_closed
        )
        threading.Thread(target=self._receive_windows, args=(windows,), daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def read_latest(self) -> Window | None:
        """Return the newest window without a request, or None until the first has arrived.

        The last window of a run that has succeeded or was stopped stays, and its `age` grows.
        Raises the error of a subscription that has failed.
        """
        if self._is_closed or os.getpid() != self._process_id:
            raise ConflictError(
                "INVALID_STATE", "The view is closed, or belongs to another process"
            )
        if self._failure is not None:
            raise self._failure.with_traceback(None)
        return self._window

    def close(self) -> None:
        """End the subscription at its next event or heartbeat."""
        self._is_closed = True

    def _receive_windows(self, windows: Iterator[Window]) -> None:
        try:
            for window in windows:
                self._window = window
        except Exception as error:
            self._failure = error
