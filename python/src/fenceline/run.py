"""Runs: their state, waiting and control."""

import uuid
import warnings
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, fields
from typing import Literal, Self

from tqdm.auto import tqdm

from fenceline.encoding import Json, Time, build_path
from fenceline.errors import ConflictError, RunFailedError
from fenceline.frames import Rows
from fenceline.results import Results
from fenceline.transport import Request, Transport

# Short, because only the response names the run that an interrupt must cancel.
SUBMISSION_WAIT_MILLIS = 250
# A poll returns as soon as the run ends. Its wait doubles while the run publishes nothing.
_MIN_POLL_WAIT_MILLIS = 1_000
_MAX_POLL_WAIT_MILLIS = 8_000
# Short, so that a poll soon leaves a paused gateway.
_POLL_TIMEOUT_SECONDS = 3


@dataclass(frozen=True)
class RunStatus:
    """A run's state at one moment. The fields are those of the HTTP API."""

    run_id: str
    flow_id: str
    flow_name: str
    snapshot_id: str | None
    owner: str
    params: dict[str, float]
    mode: Literal["batch", "replay", "live"]
    state: Literal["running", "succeeded", "failed", "cancelled"]
    window_count: int
    published_window_count: int
    computed_window_count: int
    lag_millis: int | None
    error: Json | None
    stop_time: str | None
    stopped_by: str | None
    wait_reason: str | None
    notes: list[str]
    waiting_for: str | None
    shared_columns: list[str]
    task_times: dict[str, int] | None
    on_seal: bool
    preview: bool
    sweep_id: str | None
    submit_time: str
    finish_time: str | None
    # A field that an earlier release's gateway omits needs a default.
    executor: Literal["rows", "staged"] | None = None
    expire_time: str | None = None
    tags: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class CriticalPath:
    """Where the wait for a run went. The phases add up to `total_millis`."""

    total_millis: float
    phase_millis: dict[str, float]
    fence_tokens: list[int]


class Run(Results):
    """A batch, replay or live run. `status` is the last state that this object saw."""

    def __init__(self, transport: Transport, response: Json) -> None:
        self.status = _parse_status(response)
        self.run_id = self.status.run_id
        super().__init__(transport, self.run_id, is_preview=self.status.preview)

    def __repr__(self) -> str:
        status = self.status
        state: str = status.state
        if status.stop_time is not None:
            state = f"stopped by {status.stopped_by or 'an unknown user'} at {status.stop_time}"
        return (
            f"<Run {self.run_id} of {status.flow_name}: {state}, "
            f"{status.published_window_count}/{status.window_count} windows>"
        )

    def refresh_status(self, wait_millis: int = 0) -> RunStatus:
        """Fetch the state, waiting up to `wait_millis` for the run to end."""
        request = Request(
            build_path("runs", self.run_id),
            {"wait_millis": wait_millis},
            timeout_seconds=_POLL_TIMEOUT_SECONDS + wait_millis / 1_000,
        )
        self.status = _parse_status(self._transport.fetch_json(request))
        return self.status

    def select_rows(
        self,
        *,
        keys: Sequence[str] | None = None,
        columns: Sequence[str] | None = None,
        start: Time | None = None,
        end: Time | None = None,
        latest_window_count: int | None = None,
    ) -> Rows:
        """See `Results.select_rows`. Warn if the run has not published all its windows."""
        self._warn_if_incomplete()
        return super().select_rows(
            keys=keys,
            columns=columns,
            start=start,
            end=end,
            latest_window_count=latest_window_count,
        )

    def get_hashes(self) -> dict[str, str]:
        """See `Results.get_hashes`. Warn if the run has not published all its windows."""
        self._warn_if_incomplete()
        return super().get_hashes()

    def get_version(self) -> int | None:
        """Return the N of `NAME@N` that names this run's flow. A preview may have none."""
        response = self._transport.fetch_json(Request(build_path("runs", self.run_id, "version")))
        version: int | None = response["version"]
        return version

    def get_flow(self) -> Json:
        """Return the flow's source, params, inputs and columns."""
        return self._transport.fetch_json(Request(build_path("runs", self.run_id, "flow")))

    def get_critical_path(self) -> CriticalPath:
        """Divide the wait for an ended run into phases. A stream has no critical path."""
        request = Request(build_path("runs", self.run_id, "critical-path"))
        path = self._transport.fetch_json(request)
        return CriticalPath(path["total_millis"], path["phase_millis"], path["fence_tokens"])

    def wait(self, *, show_progress: bool = True) -> Self:
        """Wait for the end, and raise `RunFailedError` unless the run succeeded."""
        wait_for_runs([self], show_progress=show_progress)
        return self

    def cancel(self) -> None:
        """Cancel the run. Its published windows stay."""
        self._post_action("cancel")

    def stop(self) -> None:
        """End a live run. Its state becomes `succeeded`, with `stop_time` and `stopped_by`."""
        self._post_action("stop")

    def retry(self) -> None:
        """Resume a failed or cancelled run."""
        self._post_action("retry")

    def verify_results(self, *, start: Time | None = None, end: Time | None = None) -> "Run":
        """Recompute the published windows, and raise `RunFailedError` if a hash differs."""
        body = {"from": start, "to": end, "idempotency_key": str(uuid.uuid4())}
        response = self._transport.post_json(build_path("runs", self.run_id, "verify"), body)
        verification = Run(self._transport, response)
        with cancel_on_interrupt([verification]):
            return verification.wait()

    def pin_results(self) -> None:
        """Keep the rows stored for ever, and return once the evicted ones are recomputed."""
        response = self._transport.post_json(build_path("runs", self.run_id, "pin"), {})
        for run_id in response["restoration_run_ids"]:
            status = self._transport.fetch_json(Request(build_path("runs", run_id)))
            Run(self._transport, status).wait()
        self.refresh_status()

    def _warn_if_incomplete(self) -> None:
        status = self.status if self.status.state == "succeeded" else self.refresh_status()
        is_incomplete = status.published_window_count < status.window_count and not status.preview
        if is_incomplete or status.state == "failed":
            warnings.warn(f"The results are incomplete: {self!r}", stacklevel=3)

    def _post_action(self, action: str) -> None:
        path = build_path("runs", self.run_id, action)
        self.status = _parse_status(self._transport.post_json(path, {}))


def warn_of_notes(runs: Sequence[Run]) -> None:
    """Pass each distinct note to `warnings.warn`, attributed to the submission's caller."""
    for note in dict.fromkeys(note for run in runs for note in run.status.notes):
        warnings.warn(note, stacklevel=4)


def wait_for_runs(runs: Sequence[Run], *, show_progress: bool) -> None:
    """Wait for all `runs` under one progress bar, then raise the first failure."""
    with tqdm(
        desc=runs[0].status.flow_name,
        total=sum(run.status.window_count for run in runs),
        unit=" windows",
        delay=SUBMISSION_WAIT_MILLIS / 1_000,
        disable=not show_progress,
    ) as progress_bar:
        for run in runs:
            progress_bar.update(run.status.published_window_count)
            wait_millis = _MIN_POLL_WAIT_MILLIS
            while run.status.state == "running":
                previous_count = run.status.published_window_count
                status = run.refresh_status(wait_millis)
                added_count = status.published_window_count - previous_count
                progress_bar.update(added_count)
                wait_millis = (
                    _MIN_POLL_WAIT_MILLIS
                    if added_count > 0
                    else min(2 * wait_millis, _MAX_POLL_WAIT_MILLIS)
                )
    for run in runs:
        if run.status.state != "succeeded":
            error = run.status.error or {"code": "CANCELLED", "message": "it was cancelled"}
            raise RunFailedError(error["code"], f"Run {run.run_id} ended: {error['message']}")


@contextmanager
def cancel_on_interrupt(runs: Sequence[Run]) -> Iterator[None]:
    """Cancel the unfinished `runs` on Ctrl-C."""
    try:
        yield
    except KeyboardInterrupt:
        cancel_runs(runs)
        raise


def cancel_runs(runs: Sequence[Run]) -> None:
    for run in runs:
        if run.status.state == "running":
            with suppress(ConflictError):  # It ended meanwhile.
                run.cancel()


def _parse_status(response: Json) -> RunStatus:
    names = response.keys() & {each.name for each in fields(RunStatus)}
    return RunStatus(**{name: response[name] for name in names})
