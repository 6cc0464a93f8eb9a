"""The entry point: datasets, snapshots and the submission of runs."""

import os
import re
import uuid
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Literal, TypedDict, Unpack

from fenceline.config import read_config
from fenceline.encoding import Json, Time, build_path, list_names
from fenceline.errors import InvalidRequestError
from fenceline.flow_source import Flow, load_flow
from fenceline.frames import Frame, Rows, convert_to_table, encode_table
from fenceline.imports import ImportOptions, ReadOptions, Repeats, encode_bundle, upload_history
from fenceline.producer import Producer
from fenceline.results import Download, Results, list_keys
from fenceline.run import (
    PROGRESS_INTERVAL_MILLIS,
    Run,
    cancel_on_interrupt,
    cancel_runs,
    wait_for_runs,
    warn_of_notes,
)
from fenceline.subscription import Window
from fenceline.transport import Request, Transport

# A gateway sorts the selected records before it sends the first byte.
_SORT_TIMEOUT_SECONDS = 1_800
_RUN_ID_PATTERN = re.compile("r[0-9]+-[0-9a-f]+")
_RUN_FIELD_NAMES = {"snapshot": "snapshot_id", "start": "from", "end": "to"}


class RunOptions(TypedDict, total=False):
    """Selects the windows that end in (start, end]: by default, all that is sealed."""

    params: Mapping[str, float]
    snapshot: str | None
    start: Time | None
    end: Time | None
    mode: Literal["batch", "replay"]
    recompute: bool
    speed: float | None
    on_seal: bool
    preview: bool


def connect(
    config: str | os.PathLike[str] | None = None, *, retry_timeout_seconds: float = 30
) -> "Client":
    """Connect through a client.json: `config`, FENCELINE_CONFIG or the local cluster's."""
    transport = Transport(read_config(config), retry_timeout_seconds)
    transport.fetch_json(Request(build_path("ping"), timeout_seconds=10))
    return Client(transport)


class Client:
    """A connection to a cluster. Calls fail over between its gateways. Thread-safe."""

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

    def add_model(self, name: str, file: str | os.PathLike[str], *, known_time: Time) -> Json:
        """Add an XGBoost or LightGBM file as the version of a model that is known from then on."""
        path, content = build_path("models", name), Path(file).read_bytes()
        request = Request(path, {"known_time": known_time}, lambda: content)
        return self._transport.fetch_json(request)

    def seal_snapshot(self, *datasets: str, frontier: Time | None = None) -> str:
        """Seal `datasets` (default: the caller's own), and return the snapshot's id."""
        body = {"datasets": datasets, "frontier": frontier}
        return str(self._transport.post_json(build_path("snapshots"), body)["snapshot_id"])

    def list_datasets(self) -> list[Json]:
        return list(self._transport.fetch_json(Request(build_path("datasets")))["datasets"])

    def open_dataset(self, dataset: str) -> None:
        """Make `dataset` live: its frontier follows the cluster's clock."""
        self._transport.post_json(build_path("datasets", dataset, "open"), {})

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
        **options: Unpack[ReadOptions],
    ) -> Producer:
        """Start a live producer, fencing any other process that uses `producer_id`.

        Rows without record ids need `repeats`, unless the dataset was given it before.
        """
        settings = {"repeats": repeats, "is_private": private}
        return Producer(self._transport, dataset, producer_id, settings, options)

    def read_dataset(
        self,
        dataset: str,
        as_of: Time,
        *,
        keys: Sequence[str] | None = None,
        start: Time | None = None,
        end: Time | None = None,
    ) -> Rows:
        """Select the records with event times in (start, end], as they were known at `as_of`."""
        query = {"as_of": as_of, "key": list_keys(keys), "from": start, "to": end}
        path = build_path("datasets", dataset, "records")
        return Download(self._transport, path, query, _SORT_TIMEOUT_SECONDS)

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

    def check_flow(self, flow: Flow, *, params: Mapping[str, float] | None = None) -> Json:
        """Compile `flow`, and return its columns, lookback and estimated memory."""
        return self._transport.post_json(build_path("flows", "check"), _encode_flow(flow, params))

    def run_flow(
        self,
        flow: Flow,
        *,
        wait: bool = True,
        show_progress: bool = True,
        **options: Unpack[RunOptions],
    ) -> Run:
        """Publish the windows of `flow`, given as text or a path. Ctrl-C cancels the run.

        With `on_seal`, return at once: the run continues at each seal, until `Run.cancel`.
        With `preview`, publish nothing: each read of the run's rows or hashes computes them.
        """
        body = _encode_run(flow, options) | {"wait_millis": PROGRESS_INTERVAL_MILLIS if wait else 0}
        return self._execute_runs("runs", body, wait=wait, show_progress=show_progress)[0]

    def run_sweep(
        self,
        flow: Flow,
        grid: Mapping[str, Iterable[float]],
        *,
        wait: bool = True,
        show_progress: bool = True,
        **options: Unpack[RunOptions],
    ) -> list[Run]:
        """Run each combination of the parameter values in `grid`, on one snapshot."""
        values = {name: [float(value) for value in column] for name, column in grid.items()}
        body = {"run": _encode_run(flow, options), "grid": values}
        return self._execute_runs("sweeps", body, wait=wait, show_progress=show_progress)

    def start_live(
        self, flow: Flow, *, params: Mapping[str, float] | None = None, start: Time | None = None
    ) -> Run:
        """Start a stream, which first catches up from `start`. It runs until `Run.stop`."""
        body = _encode_run(flow, {"params": params or {}, "start": start}) | {"mode": "live"}
        return self._execute_runs("runs", body, wait=False, show_progress=False)[0]

    def set_alias(self, flow: str, alias: str, *, start: Time | None = None) -> Json:
        """Point `alias` at `[OWNER:]NAME@VERSION` for the windows that end after `start`.

        By default it applies from the next unpublished window.
        """
        body = {"alias": alias, "from": start}
        result = self._transport.post_json(build_path("aliases", flow), body)
        for note in result["notes"]:
            warnings.warn(note, stacklevel=2)
        return dict(result["move"])

    def list_aliases(self, flow: str) -> list[Json]:
        """Return the moves of the aliases of `[OWNER:]NAME`, oldest first."""
        return list(self._transport.fetch_json(Request(build_path("aliases", flow)))["moves"])

    def get_run(self, run_id: str) -> Run:
        return Run(self._transport, self._transport.fetch_json(Request(build_path("runs", run_id))))

    def list_runs(
        self, *, owner: str | None = None, state: str | None = None, limit: int | None = None
    ) -> list[Run]:
        """Return the newest runs first."""
        request = Request(build_path("runs"), {"owner": owner, "state": state, "limit": limit})
        return [Run(self._transport, run) for run in self._transport.fetch_json(request)["runs"]]

    def get_results(self, source: str) -> Results:
        """Select the results of a run id, or of a flow as `[OWNER:]NAME@VERSION`."""
        if _RUN_ID_PATTERN.fullmatch(source):
            return self.get_run(source)
        return Results(self._transport, source)

    def subscribe_results(
        self,
        source: str | Run,
        *,
        keys: Sequence[str] | None = None,
        after: Time | None = None,
        end: Time | None = None,
    ) -> Iterator[Window]:
        """See `Results.subscribe_results`."""
        results = Results(self._transport, source) if isinstance(source, str) else source
        return results.subscribe_results(keys=keys, after=after, end=end)

    def get_cluster_status(self) -> Json:
        return self._transport.fetch_json(Request(build_path("cluster")))

    def _execute_runs(
        self, endpoint: str, body: Json, *, wait: bool, show_progress: bool
    ) -> list[Run]:
        try:
            runs = self._submit_runs(endpoint, body)
        except KeyboardInterrupt:
            # The submission may have arrived. Repeating it is idempotent and returns the run ids.
            cancel_runs(self._submit_runs(endpoint, body))
            raise
        warn_of_notes(runs)
        if wait and not body.get("run", body).get("on_seal"):
            with cancel_on_interrupt(runs):
                wait_for_runs(runs, show_progress=show_progress)
        return runs

    def _submit_runs(self, endpoint: str, body: Json) -> list[Run]:
        response = self._transport.post_json(build_path(endpoint), body)
        return [Run(self._transport, run) for run in response.get("runs", [response])]


def _encode_flow(flow: Flow, params: Mapping[str, float] | None) -> Json:
    values = {name: float(value) for name, value in (params or {}).items()}
    return {"flow": load_flow(flow), "params": values}


def _encode_run(flow: Flow, options: RunOptions) -> Json:
    body = {_RUN_FIELD_NAMES.get(name, name): value for name, value in options.items()}
    return body | _encode_flow(flow, options.get("params")) | {"idempotency_key": str(uuid.uuid4())}
