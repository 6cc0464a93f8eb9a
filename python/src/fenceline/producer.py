"""Exactly-once appends to a live dataset."""

import contextlib
import logging
import os
import threading
import time
import uuid
from collections import deque
from collections.abc import Iterator
from datetime import datetime, timedelta
from typing import Self

import pyarrow as pa

from fenceline.encoding import Json, build_path
from fenceline.errors import ConflictError, FencelineError, InvalidRequestError, UnavailableError
from fenceline.frames import Frame, convert_to_table, decode_dictionaries, encode_table
from fenceline.imports import ReadOptions, encode_read_options
from fenceline.transport import Request, Transport

_MAX_BATCH_BYTE_COUNT = 32 << 20
_MAX_BATCH_CELL_COUNT = 2 << 20
_SYSTEM_COLUMN_COUNT = 5
_MAX_RESUME_COUNT = 5
_RENEWAL_INTERVAL_SECONDS = 2
# Short, so that the producer leaves a stalled gateway before its lease expires.
_TIMEOUT_SECONDS = 4
# Not every Exception, because a signal handler can raise one, such as TimeoutError.
_INVALID_FRAME_ERRORS = (
    AttributeError,
    InvalidRequestError,
    LookupError,
    NotImplementedError,
    OverflowError,
    TypeError,
    ValueError,
    pa.ArrowException,
)


class Producer:
    """Appends rows in order and exactly once, through any gateway. Use it from one thread.

    Invariant: a batch keeps its sequence number until it is known to be committed or refused.
    """

    def __init__(
        self,
        transport: Transport,
        dataset: str,
        producer_id: str,
        settings: Json,
        options: ReadOptions,
        *,
        spec: str | None = None,
    ) -> None:
        self._transport = transport
        self._path = build_path("datasets", dataset, "producers", producer_id)
        self._query = {"options": encode_read_options(options) | {"format": "arrow"}, "spec": spec}
        self._settings = settings
        self._session_id = str(uuid.uuid4())
        self._process_id = os.getpid()
        self._unencoded_frames: list[Frame] = []  # At most one.
        self._pending_batches: deque[tuple[int, bytes]] = deque()
        self._lease_lock = threading.Lock()
        self._logged_notes: set[str] = set()
        self._is_closed = False
        self._fence_token = 0
        self._next_sequence: int = self._acquire_lease(is_resume=False)["next_sequence"]
        # A renewal must not undo a later change of privacy.
        self._settings = settings | {"is_private": False}
        self.last_known_time: datetime | None = None
        """The known time that the cluster gave the newest batch, rounded up to microseconds."""
        threading.Thread(target=self._renew_until_closed, daemon=True).start()

    def append_frame(self, frame: Frame) -> None:
        """Return once the rows are durable.

        After `UnavailableError` or an interrupt, call `flush` instead of appending them again.
        """
        # Python handles signals at calls, so none may precede the assignment of `frame`.
        if self._is_closed:
            raise ConflictError("INVALID_STATE", "The producer is closed")
        if self._unencoded_frames or self._pending_batches:
            raise ConflictError("INVALID_STATE", "An earlier append is unfinished: call flush()")
        self._unencoded_frames = [frame]
        self.flush()

    def flush(self) -> None:
        """Finish an interrupted append."""
        self._check_process()
        if self._unencoded_frames:
            self._encode_frame()
        appended_row_count = 0
        while self._pending_batches:
            sequence, batch = self._pending_batches[0]
            try:
                result = self._commit_batch(sequence, batch)
            except (InvalidRequestError, ConflictError) as error:
                self._pending_batches.clear()
                error.add_note(f"{appended_row_count} rows before the refused batch were appended")
                raise
            self.last_known_time = _parse_time_ceiling(result["known_time"])
            self._next_sequence = sequence + 1
            self._pending_batches.popleft()
            appended_row_count += result["row_count"]
            # A warning that a filter turns into an exception would suggest that the append failed.
            for note in sorted(set(result.get("notes", ())) - self._logged_notes):
                logging.getLogger("fenceline").warning(note)
                self._logged_notes.add(note)

    def close(self) -> None:
        """Flush, and release the lease."""
        self._is_closed = True
        self.flush()
        # Every batch is committed, and an unreleased lease expires by itself.
        with self._lease_lock, contextlib.suppress(UnavailableError, ConflictError):
            body = {"fence_token": self._fence_token}
            self._transport.post_json(f"{self._path}/close", body, _TIMEOUT_SECONDS)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _check_process(self) -> None:
        if os.getpid() != self._process_id:
            raise ConflictError(
                "INVALID_STATE",
                f"The producer belongs to process {self._process_id}."
                " Open a producer with another producer_id in each forked process",
            )

    def _encode_frame(self) -> None:
        """Idempotent, so that `flush` can repeat it after an interrupt at any point."""
        try:
            batches = _encode_batches(convert_to_table(self._unencoded_frames[0]))
            self._pending_batches = deque(enumerate(batches, self._next_sequence))
        except _INVALID_FRAME_ERRORS:
            self._unencoded_frames.clear()  # The frame is invalid, so a repeat would fail too.
            raise
        self._unencoded_frames.clear()

    def _commit_batch(self, sequence: int, batch: bytes) -> Json:
        for _ in range(_MAX_RESUME_COUNT):
            try:
                return self._send_batch(sequence, batch)
            except ConflictError as error:
                if error.code != "STALE_FENCE_TOKEN":
                    raise
            # Replaces an expired lease, and fails if another session has taken the producer id.
            self._acquire_lease(is_resume=True)
        return self._send_batch(sequence, batch)

    def _send_batch(self, sequence: int, batch: bytes) -> Json:
        query = {"fence_token": self._fence_token, "sequence": sequence, **self._query}
        request = Request(f"{self._path}/batches", query, lambda: batch, _TIMEOUT_SECONDS)
        return self._transport.fetch_json(request)

    def _acquire_lease(self, *, is_resume: bool) -> Json:
        body = {"session_id": self._session_id, "resume": is_resume, **self._settings}
        state = self._transport.post_json(f"{self._path}/open", body, _TIMEOUT_SECONDS)
        self._fence_token = max(self._fence_token, state["fence_token"])
        return state

    def _renew_until_closed(self) -> None:
        while not self._is_closed:
            time.sleep(_RENEWAL_INTERVAL_SECONDS)
            # The next append reports any failure that persists.
            with self._lease_lock, contextlib.suppress(FencelineError):
                if not self._is_closed:
                    self._acquire_lease(is_resume=True)


def _parse_time_ceiling(text: str) -> datetime:
    """Round up to a microsecond, so that a read as of the result has the rows known at `text`."""
    has_nanoseconds = text.removesuffix("Z").partition(".")[2][6:].strip("0") != ""
    return datetime.fromisoformat(text) + timedelta(microseconds=has_nanoseconds)


def _encode_batches(table: pa.Table) -> Iterator[bytes]:
    """Halve `table` until each part is within the server's limits."""
    if table.num_rows == 0:
        return
    if table.num_rows * (table.num_columns + _SYSTEM_COLUMN_COUNT) <= _MAX_BATCH_CELL_COUNT:
        table = decode_dictionaries(table)
        batch = b"".join(encode_table(table))
        if len(batch) <= _MAX_BATCH_BYTE_COUNT:
            yield batch
            return
        if table.num_rows == 1:
            raise InvalidRequestError(
                "LIMIT_EXCEEDED",
                f"One row with the frame's schema has {len(batch)} bytes; the limit is"
                f" {_MAX_BATCH_BYTE_COUNT}. No row of the frame was appended",
            )
        del batch
    middle_index = table.num_rows // 2
    yield from _encode_batches(table.slice(0, middle_index))
    yield from _encode_batches(table.slice(middle_index))
