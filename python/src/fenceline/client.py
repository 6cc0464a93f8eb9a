"""The entry point, and the submission of runs."""

import math
import os
import re
import uuid
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import Literal, TypedDict, Unpack

from fenceline.catalog import CatalogClient
from fenceline.config import read_config
from fenceline.encoding import Json, Time, build_path, encode_json, format_duration, list_names
from fenceline.errors import UnavailableError
from fenceline.flow_source import Flow, load_flow
from fenceline.results import Results
from fenceline.run import (
    SUBMISSION_WAIT_MILLIS,
    Run,
    cancel_on_interrupt,
    cancel_runs,
    wait_for_runs,
    warn_of_notes,
)
from fenceline.sinks import SinkClient
from fenceline.subscription import Window
from fenceline.training import LabeledRows, Labels, TrainingReceipt, TrainingSet, parse_time
from fenceline.transport import Request, Transport

_RUN_ID_PATTERN = re.compile("r[0-9]+-[0-9a-f]+")
_URL_THREAD_COUNT = 8
_MAX_RUN_PAGE_SIZE = 1_000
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
    retain: timedelta | None
    tags: Sequence[str]


def connect(
    config: str | os.PathLike[str] | None = None, *, retry_timeout_seconds: float = 30
) -> "Client":
    """Connect through a client.json: `config`, FENCELINE_CONFIG or the local cluster's."""
    transport = Transport(read_config(config), retry_timeout_seconds)
    transport.fetch_json(Request(build_path("ping"), timeout_seconds=10))
    return Client(transport)


class Client(CatalogClient, SinkClient):
    """A connection to a cluster. Calls fail over between its gateways. Thread-safe."""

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
        With `retain`, store the rows only that long: a later read recomputes them.
        """
        body = _encode_run(flow, options) | {"wait_millis": SUBMISSION_WAIT_MILLIS if wait else 0}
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
        self,
        flow: Flow,
        *,
        params: Mapping[str, float] | None = None,
        start: Time | None = None,
        tags: Sequence[str] = (),
    ) -> Run:
        """Start a stream, which first catches up from `start`. It runs until `Run.stop`."""
        body = _encode_run(flow, {"params": params or {}, "start": start, "tags": tags})
        body["mode"] = "live"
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
        self,
        *,
        owner: str | None = None,
        state: str | None = None,
        limit: int | None = None,
        flow: str | None = None,
        tags: Sequence[str] = (),
        sweep_id: str | None = None,
        after: Time | None = None,
        before: Time | None = None,
    ) -> list[Run]:
        """Return the newest `limit` runs that have all `tags`, and match each other argument.

        `flow` is a name or `[OWNER:]NAME@VERSION`. `after` and `before` bound the submission time.
        """
        query: Json = {"owner": owner, "state": state, "flow": flow, "sweep_id": sweep_id}
        runs: list[Run] = []
        while True:
            page_size = limit and min(limit - len(runs), _MAX_RUN_PAGE_SIZE)
            bounds = {"after": after, "before": before, "limit": page_size, "tag": list_names(tags)}
            page = self._transport.fetch_json(Request(build_path("runs"), query | bounds))["runs"]
            runs += [Run(self._transport, run) for run in page]
            if limit is None or len(runs) >= limit or len(page) < _MAX_RUN_PAGE_SIZE:
                return runs
            before = runs[-1].status.submit_time

    def get_results(self, source: str) -> Results:
        """Select the results of a run id, or of a flow as `[OWNER:]NAME@VERSION`."""
        if _RUN_ID_PATTERN.fullmatch(source):
            return self.get_run(source)
        return Results(self._transport, source)

    def create_sweep_urls(
        self,
        runs: Iterable[str | Run],
        *,
        start: Time | None = None,
        end: Time | None = None,
        valid_for: timedelta | None = None,
    ) -> list[str]:
        """Return each run's `Results.create_parquet_url`, with its id and parameters as columns."""

        def create_url(run: str | Run) -> str:
            results = Results(self._transport, run) if isinstance(run, str) else run
            return results.create_parquet_url(
                start=start, end=end, include_params=True, valid_for=valid_for
            )

        with ThreadPoolExecutor(_URL_THREAD_COUNT) as executor:
            return list(executor.map(create_url, runs))

    def subscribe_results(
        self,
        source: str | Run,
        *,
        keys: Sequence[str] | None = None,
        columns: Sequence[str] | None = None,
        after: Time | None = None,
        end: Time | None = None,
    ) -> Iterator[Window]:
        """See `Results.subscribe_results`."""
        results = Results(self._transport, source) if isinstance(source, str) else source
        return results.subscribe_results(keys=keys, columns=columns, after=after, end=end)

    def get_training_set(
        self,
        features: Results | str,
        labels: Labels,
        horizon: int,
        as_of: Time,
        *,
        columns: Sequence[str] | None = None,
        start: Time | None = None,
    ) -> TrainingSet:
        """Pair each row of `features` with its key's label, `horizon` windows of the labels later.

        Only the pairs that were published by `as_of` are kept. `columns` selects the features, by
        default all outputs but the label. Pass the set's `receipt` to `add_model`.
        """
        rows = self._read_labeled_rows(features, labels, horizon, columns, start, as_of)
        return rows.select_training_set(as_of)

    def train_walk_forward(
        self,
        name: str,
        fit: Callable[[TrainingSet], object],
        features: Results | str,
        labels: Labels,
        horizon: int,
        times: Iterable[Time],
        *,
        columns: Sequence[str] | None = None,
        lookback: timedelta | None = None,
        missing: float | None = None,
    ) -> list[TrainingReceipt]:
        """Add `fit(training_set)` as the version of model `name` from each of `times` on.

        Each set is that of `get_training_set` as of its time, over the `lookback` before it or else
        over all windows. The results are downloaded once. Seal the model afterwards.
        """
        sorted_times = sorted(times, key=parse_time)
        if not sorted_times:
            return []
        rows = self._read_labeled_rows(features, labels, horizon, columns, None, sorted_times[-1])
        receipts = []
        for time in sorted_times:
            after_nanos = None
            if lookback is not None:
                after_nanos = parse_time(time) - lookback // timedelta(microseconds=1) * 1_000
            training_set = rows.select_training_set(time, after_nanos)
            model = fit(training_set)
            self.add_model(name, model, trained_on=training_set.receipt, missing=missing)
            receipts.append(training_set.receipt)
        return receipts

    def _read_labeled_rows(
        self,
        features: Results | str,
        labels: Labels,
        horizon: int,
        columns: Sequence[str] | None,
        start: Time | None,
        end: Time,
    ) -> LabeledRows:
        def resolve_source(source: Results | str) -> Results:
            return self.get_results(source) if isinstance(source, str) else source

        source, label_name = (features, labels) if isinstance(labels, str) else labels
        label_output = resolve_source(source), label_name
        return LabeledRows(
            resolve_source(features), label_output, horizon, columns=columns, start=start, end=end
        )

    def get_cluster_status(self) -> Json:
        return self._transport.fetch_json(Request(build_path("cluster")))

    def _execute_runs(
        self, endpoint: str, body: Json, *, wait: bool, show_progress: bool
    ) -> list[Run]:
        try:
            runs = self._submit_runs(endpoint, body)
        except KeyboardInterrupt as interrupt:
            # During the wait for a full queue, the interrupt's context is the cluster's refusal.
            if not _is_queue_full(interrupt.__context__):
                self._cancel_submission(endpoint, body)
            raise
        warn_of_notes(runs)
        if wait and not body.get("run", body).get("on_seal"):
            with cancel_on_interrupt(runs):
                wait_for_runs(runs, show_progress=show_progress)
        return runs

    def _cancel_submission(self, endpoint: str, body: Json) -> None:
        """The submission may have arrived. Repeating it is idempotent and returns the run ids."""
        try:
            runs = self._submit_runs(endpoint, body, waits_for_queue=False)
        except UnavailableError as error:
            if not _is_queue_full(error):
                raise
        else:
            cancel_runs(runs)

    def _submit_runs(self, endpoint: str, body: Json, *, waits_for_queue: bool = True) -> list[Run]:
        # The gateway compiles every combination of a sweep before it answers.
        run_count = math.prod(map(len, body["grid"].values())) if "grid" in body else 0
        response = self._transport.fetch_json(
            Request(
                build_path(endpoint),
                create_body=encode_json(body).encode,
                timeout_seconds=60 + min(run_count, 86_400),
                waits_for_queue=waits_for_queue,
            )
        )
        return [Run(self._transport, run) for run in response.get("runs", [response])]


def _is_queue_full(error: BaseException | None) -> bool:
    return isinstance(error, UnavailableError) and error.retry_after_seconds is not None


def _encode_flow(flow: Flow, params: Mapping[str, float] | None) -> Json:
    values = {name: float(value) for name, value in (params or {}).items()}
    return {"flow": load_flow(flow), "params": values}


def _encode_run(flow: Flow, options: RunOptions) -> Json:
    body = {_RUN_FIELD_NAMES.get(name, name): value for name, value in options.items()}
    if body.pop("tags", None):
        body["tags"] = list_names(options["tags"])
    if "retain" in options:
        body["retain"] = format_duration(options["retain"])
    return body | _encode_flow(flow, options.get("params")) | {"idempotency_key": str(uuid.uuid4())}
