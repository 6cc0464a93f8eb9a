"""Datasets, snapshots, models and calendars."""

import os
import time
import uuid
import warnings
from collections.abc import Iterable, Sequence
from datetime import datetime, timedelta
from pathlib import Path
from typing import Unpack

from fenceline.encoding import Json, Time, build_path, format_duration, list_names
from fenceline.errors import InvalidRequestError
from fenceline.frames import Frame, Rows, convert_to_table, encode_table
from fenceline.imports import ImportOptions, ReadOptions, Repeats, encode_bundle, upload_history
from fenceline.models import encode_model
from fenceline.producer import Producer
from fenceline.results import Download, list_keys
from fenceline.training import TrainingReceipt, parse_time, resolve_known_time
from fenceline.transport import Request, Transport

# A gateway sorts the selected records before it sends the first byte.
_SORT_TIMEOUT_SECONDS = 1_800


class CatalogClient:
    """The calls of a `Client` that manage the inputs of flows."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def import_frame(self, dataset: str, frame: Frame, **options: Unpack[ImportOptions]) -> Json:
        """Append a pandas, Polars or Arrow table to `dataset` atomically."""
        table = convert_to_table(frame)
        return upload_history(
            self._transport,
            dataset,
            lambda: encode_table(table),
            {"file_name": "frame"},
            {**options, "format": "arrow"},
        )

    def import_files(
        self,
        dataset: str,
        files: str | os.PathLike[str] | Iterable[str | os.PathLike[str]],
        **options: Unpack[ImportOptions],
    ) -> Json:
        """Append all of `files` to `dataset`, or none. Files that it already has are skipped."""
        names = [files] if isinstance(files, str | os.PathLike) else files
        if not (paths := [Path(name) for name in names]):
            raise InvalidRequestError("INVALID_ARGUMENT", "files is empty")
        return upload_history(
            self._transport, dataset, lambda: encode_bundle(paths), {"bundle": True}, options
        )

    def add_model(
        self,
        name: str,
        file: object,
        *,
        known_time: Time | None = None,
        trained_on: TrainingReceipt | None = None,
        missing: float | None = None,
    ) -> Json:
        """Add an XGBoost, LightGBM or ONNX model as the version known from `known_time` on.

        With the receipt `trained_on`, that time defaults to the training set's, and cannot be
        earlier. `file` is a path, a booster, an estimator of those two libraries or an ONNX model.
        An XGBoost file or booster needs the `missing` of its training, which is `math.nan` by
        default. An estimator has its own.
        """
        known_time = resolve_known_time(known_time, trained_on)
        content, missing_text = encode_model(file, missing)
        query = {"known_time": known_time, "missing": missing_text}
        version = self._transport.fetch_json(
            Request(build_path("models", name), query, lambda: content)
        )
        if trained_on is None and parse_time(version["known_time"]) < time.time_ns():
            warnings.warn(
                f"known_time={version['known_time']} is in the past, and has no receipt. A backtest"
                " looks ahead if any training data was known later. Pass trained_on= to check that",
                stacklevel=2,
            )
        return version

    def add_plugin(self, name: str, file: str | os.PathLike[str]) -> Json:
        """Add or replace the jar or Python file that flows load with `plugin NAME`."""
        return self._upload_file(build_path("plugins", name), file, {})

    def add_calendar(
        self, name: str, file: str | os.PathLike[str], *, timezone: str | None = None
    ) -> Json:
        """Add a calendar from a CSV file with the columns open,close, in an exchange's zone."""
        return self._upload_file(build_path("calendars", name), file, {"timezone": timezone})

    def update_calendar(
        self, name: str, file: str | os.PathLike[str], *, holidays: bool = False
    ) -> Json:
        """Replace a calendar's sessions from the first open to the last close of a CSV file.

        Removing a past date needs `holidays`, which states that it was known in advance. Record an
        unplanned closure with `close_session` instead.
        """
        query = {"holidays": holidays or None}
        return self._upload_file(build_path("calendars", name, "sessions"), file, query)

    def close_session(self, calendar: str, when: Time) -> Json:
        """Remove the sessions of a date, or close a session early at a time."""
        is_time = isinstance(when, datetime) or ":" in str(when)
        body = {"time": when} if is_time else {"date": str(when)}
        return self._transport.post_json(build_path("calendars", calendar, "closures"), body)

    def list_calendars(self) -> list[Json]:
        return list(self._transport.fetch_json(Request(build_path("calendars")))["calendars"])

    def seal_snapshot(self, *datasets: str, frontier: Time | None = None) -> str:
        """Seal `datasets` (default: the caller's own), and return the snapshot's id."""
        body = {"datasets": datasets, "frontier": frontier}
        return str(self._transport.post_json(build_path("snapshots"), body)["snapshot_id"])

    def list_datasets(self) -> list[Json]:
        return list(self._transport.fetch_json(Request(build_path("datasets")))["datasets"])

    def list_specs(self, dataset: str) -> list[Json]:
        """Return the stored specifications by which imports read the sources of `dataset`."""
        request = Request(build_path("datasets", dataset, "specs"))
        return list(self._transport.fetch_json(request)["specs"])

    def open_dataset(self, dataset: str) -> None:
        """Make `dataset` live: its frontier follows the cluster's clock."""
        self._transport.post_json(build_path("datasets", dataset, "open"), {})

    def close_dataset(self, dataset: str, *, stop_streams: bool = False) -> None:
        """Stop the frontier of `dataset`. Its live streams refuse that, unless `stop_streams`."""
        path = build_path("datasets", dataset, "close")
        self._transport.post_json(path, {"stop_streams": stop_streams})

    def revert_dataset(self, dataset: str, to: str, *, stop_streams: bool = False) -> str:
        """Return `dataset` to a snapshot or to "empty", and return the id of its new snapshot."""
        body = {"to": to, "stop_streams": stop_streams, "idempotency_key": str(uuid.uuid4())}
        path = build_path("datasets", dataset, "revert")
        return str(self._transport.post_json(path, body, _SORT_TIMEOUT_SECONDS)["snapshot_id"])

    def change_access(
        self,
        dataset: str,
        *,
        owner: str | None = None,
        private: bool | None = None,
        writers: str | Sequence[str] = (),
        readers: str | Sequence[str] = (),
        revoked: str | Sequence[str] = (),
    ) -> Json:
        """Hand over `dataset`, set its privacy, or add and revoke grants. Return its access."""
        body = {
            "owner": owner,
            "is_private": private,
            "writers": list_names(writers),
            "readers": list_names(readers),
            "revoked": list_names(revoked),
        }
        return self._transport.post_json(build_path("datasets", dataset, "access"), body)

    def list_usage(self) -> list[Json]:
        """Return the caller's stored bytes and quota, or for an admin, every user's."""
        return list(self._transport.fetch_json(Request(build_path("usage")))["users"])

    def list_changes(
        self,
        target: str | None = None,
        *,
        user: str | None = None,
        action: str | None = None,
        before: Time | None = None,
        limit: int | None = None,
    ) -> list[Json]:
        """List who changed what, newest first."""
        query = {"target": target, "user": user, "action": action, "before": before, "limit": limit}
        return list(self._transport.fetch_json(Request(build_path("audit"), query))["changes"])

    def open_producer(
        self,
        dataset: str,
        producer_id: str,
        *,
        repeats: Repeats | None = None,
        private: bool = False,
        spec: str | None = None,
        **options: Unpack[ReadOptions],
    ) -> Producer:
        """Start a live producer, fencing any other process that uses `producer_id`.

        Rows without record ids need `repeats`, unless the dataset was given it before.
        `spec` names the stored specification that reads the frames, instead of `options`.
        """
        settings: Json = {"repeats": repeats, "is_private": private}
        if spec is not None:  # A gateway of release 0.6.0 refuses the field.
            settings["spec"] = spec
        return Producer(self._transport, dataset, producer_id, settings, options, spec=spec)

    def read_dataset(
        self,
        dataset: str,
        as_of: Time,
        *,
        keys: Sequence[str] | None = None,
        start: Time | None = None,
        end: Time | None = None,
        as_stated: bool = False,
    ) -> Rows:
        """Select the records with event times in (start, end], as they were known at `as_of`.

        With `as_stated`, each version counts from its known time, even if it arrived later.
        """
        query = {"as_of": as_of, "key": list_keys(keys), "from": start, "to": end}
        query["as_stated"] = "true" if as_stated else None
        path = build_path("datasets", dataset, "records")
        return Download(self._transport, path, query, _SORT_TIMEOUT_SECONDS)

    def create_dataset_url(
        self,
        dataset: str,
        as_of: Time,
        *,
        keys: Sequence[str] | None = None,
        start: Time | None = None,
        end: Time | None = None,
        as_stated: bool = False,
        valid_for: timedelta | None = None,
    ) -> str:
        """Return the URL of a Parquet file of the records that `read_dataset` selects.

        Anyone who has the URL can read it for `valid_for`, by default a day.
        """
        query = {"as_of": as_of, "key": list_keys(keys), "from": start, "to": end}
        query["as_stated"] = "true" if as_stated else None
        query["valid_for"] = format_duration(valid_for)
        path = build_path("datasets", dataset, "parquet-url")
        return self._transport.fetch_file_url(Request(path, query, None, _SORT_TIMEOUT_SECONDS))

    def read_history(
        self, dataset: str, key: str, event_time: Time | None = None, record_id: int | None = None
    ) -> Rows:
        """Select every version of the records of `key`, or of one of them."""
        query = {"key": key, "event_time": event_time, "record_id": record_id}
        path = build_path("datasets", dataset, "history")
        return Download(self._transport, path, query, _SORT_TIMEOUT_SECONDS)

    def export_dataset(self, dataset: str, *, snapshot: str | None = None) -> Rows:
        """Select every version in append order, by default from the dataset's newest snapshot."""
        path = build_path("datasets", dataset, "export")
        return Download(self._transport, path, {"snapshot_id": snapshot}, _SORT_TIMEOUT_SECONDS)

    def _upload_file(self, path: str, file: str | os.PathLike[str], query: Json) -> Json:
        content = Path(file).read_bytes()
        return self._transport.fetch_json(Request(path, query, lambda: content))
