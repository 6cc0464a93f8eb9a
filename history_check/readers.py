"""Clients that run flows and read results."""

import json
import time
import uuid
from collections import deque
from random import Random
from typing import Any, TypeVar

from history_check.downloads import TABLE_FORMATS, download_windows
from history_check.flows import KEYS, get_delay, list_datasets, render_flow
from history_check.oracle import hash_window
from history_check.record import (
    MILLISECOND,
    SECOND,
    TRANSPORT_ERRORS,
    Api,
    RequestError,
    format_time,
    parse_time,
)
from history_check.types import Flow, JsonObject, Window

RUN_TIMEOUT_SECONDS = 300
EVICTION_SECONDS = 10
OptionalTime = TypeVar("OptionalTime", int, int | None)


class Analyst:
    def __init__(self, api: Api, generator: Random, user: str) -> None:
        self.api, self.random, self.user, self.history = api, generator, user, api.history
        # For each run with a retention: when its rows should have been evicted, its id and flow.
        self.expiring_runs: deque[tuple[float, str, Flow]] = deque()

    def store_rows(
        self, columns: list[str], window_end: int, as_of: int, rows: list[list[Any]]
    ) -> str:
        rows_hash = hash_window(window_end, as_of, columns, rows)
        if rows_hash not in self.history.stored_hashes:
            self.history.stored_hashes.add(rows_hash)
            self.history.write_event("rows", hash=rows_hash, text=json.dumps(rows))
        return rows_hash

    def submit_runs(
        self,
        flow: Flow,
        start: int | None = None,
        end: int | None = None,
        grid: list[int] | None = None,
        is_default_range: bool = False,
        **options: Any,
    ) -> list[tuple[str, Flow]]:
        """Returns (run_id, flow) for each run, or nothing if it is refused. With is_default_range,
        the bounds are only expected.
        """
        request = {
            "flow": {"text": render_flow(flow)},
            "idempotency_key": uuid.uuid4().hex,
            **options,
        }
        request |= {
            name: format_time(bound)
            for name, bound in (("from", start), ("to", end))
            if bound and not is_default_range
        }
        path, body = (
            ("sweeps", {"run": request, "grid": {"n": grid}}) if grid else ("runs", request)
        )
        response = self.api.send_request(
            path,
            body,
            [
                "COMPILE_ERROR",
                "INVALID_ARGUMENT",
                "OUTSIDE_CALENDAR",
                "LIMIT_EXCEEDED",
                "PERMISSION_DENIED",
            ],
            timeout=10,
        )
        if options.get("mode") == "live" and response.status in (200, 403):
            self.history.write_event(
                "stream_start",
                start_time=response.start_time,
                user=self.user,
                datasets=sorted(list_datasets(flow)),
                error=response.parse_json() if response.status == 403 else None,
            )
            if response.status == 403:
                return []
        if response.status != 200:
            self.history.write_event("refusal", flow=flow, error=response.parse_json())
            return []
        runs = response.parse_json().get("runs") or [response.parse_json()]
        results = [
            (
                run["run_id"],
                flow | {"params": {name: int(value) for name, value in run["params"].items()}},
            )
            for run in runs
        ]
        for run, (run_id, run_flow) in zip(runs, results, strict=False):
            self.history.write_event(
                "submit",
                start_time=response.start_time,
                run_id=run_id,
                flow=run_flow,
                run=run,
                start=start,
                end=end,
                options=options,
                moves_latest=run is runs[-1] and not options.get("preview"),
            )
        self.last_flow_id = runs[0]["flow_id"]
        if not grid and self.random.random() < 0.2:
            self.history.write_event(
                "assertion",
                promise="C15",
                subject="repeated submission",
                expected=runs[0]["run_id"],
                actual=self.api.fetch_json(path, body)["run_id"],
            )
        return results

    def find_reference(self, flow: Flow) -> str:
        """Returns the version of the flow that submit_runs submitted last."""
        response = self.api.send_request(f"flows/{self.user}/{flow['name']}", limit=1000)
        versions = response.parse_json()["versions"]
        self.history.write_event(
            "versions",
            start_time=response.start_time,
            latest_ids=[each["flow_id"] for each in versions if each["is_latest"]],
            name=f"{self.user}:{flow['name']}",
            versions=[[each["version"], each["flow_id"]] for each in versions],
        )
        number = next(each["version"] for each in versions if each["flow_id"] == self.last_flow_id)
        return f"{self.user}:{flow['name']}@{number}"

    def wait_for_success(self, run_id: str, flow: Flow) -> None:
        """Retries a run that failed or was cancelled."""
        deadline = time.monotonic() + RUN_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            run = self.api.fetch_json(f"runs/{run_id}", wait_millis=2000)
            if run["state"] != "running":
                self.history.write_event("run_end", run=run)
                if run["state"] == "succeeded":
                    return
                if (run["error"] or {}).get("code") == "HASH_MISMATCH":
                    break
                self.read_results(run_id, flow, allows_url=False)
                time.sleep(3 if run["state"] == "failed" else 0)
                self.retry_run(run_id)
        raise RequestError(f"run_id={run_id} did not succeed: {run}")

    def retry_run(self, run_id: str) -> None:
        self.api.send_request(f"runs/{run_id}/retry", {}, ["INVALID_STATE", "LIMIT_EXCEEDED"])

    def select_keys(self, flow: Flow) -> list[str] | None:
        has_keys = self.random.random() < 0.15 and not flow["is_summary"]
        return self.random.sample(KEYS[:15], 3) if has_keys else None

    def select_columns(self, flow: Flow) -> list[str] | None:
        if self.random.random() < 0.2:
            return self.random.sample(list(flow["outputs"]), self.random.randint(1, 3))
        return None

    def read_results(
        self,
        source: str,
        flow: Flow,
        start: int | None = None,
        end: int | None = None,
        is_complete: bool = False,
        has_rows: bool = True,
        allows_url: bool = True,
        **fields: Any,
    ) -> list[Window]:
        bounds: JsonObject = {"from_": start and format_time(start), "to": end and format_time(end)}
        response = self.api.send_request(f"results/{source}/hashes", timeout=40, **bounds)
        windows: list[Window] = [
            [parse_time(line.split()[0]), line.split()[1][:20], None]
            for line in response.get_text().splitlines()
        ]
        keys, columns = self.select_keys(flow), self.select_columns(flow)
        has_url = allows_url and not keys and not columns
        table_format = self.random.choice(TABLE_FORMATS + ["url"] * has_url)
        if source.endswith("@production") and start and windows:
            # A move with `from` can pass a lagging stream, and a download is refused at that gap.
            step = flow["window"] * MILLISECOND
            has_rows = len(windows) == windows[-1][0] // step - start // step
        if windows and has_rows:
            bounds["to"] = format_time(windows[-1][0])
            rows_by_end = download_windows(
                self.api, source, table_format, key=keys, column=columns, **bounds
            )
            for window in windows:
                as_of, rows = rows_by_end.get(window[0], (window[0] + get_delay(flow), []))
                window[2] = self.store_rows(
                    columns or list(flow["outputs"]), window[0], as_of, rows
                )
        self.history.write_event(
            "read",
            start_time=response.start_time,
            source=source,
            start=start,
            end=end,
            is_complete=is_complete,
            keys=keys,
            columns=columns,
            format=table_format,
            windows=windows,
            **fields,
        )
        return windows

    def look_up_latest(self, run_id: str, flow: Flow) -> None:
        if self.random.random() < 0.2:
            self.follow_source(run_id, flow, None, 1, starts_at_latest=True)
            return
        start_time, count = time.time_ns(), self.random.choice([1, 1, 2, 7])
        columns = self.select_columns(flow)
        windows = download_windows(
            self.api,
            run_id,
            self.random.choice(TABLE_FORMATS),
            latest_window_count=count,
            column=columns,
        )
        self.history.write_event(
            "lookup",
            start_time=start_time,
            run_id=run_id,
            count=count,
            columns=columns,
            hashes=[
                self.store_rows(columns or list(flow["outputs"]), window_end, *window)
                for window_end, window in windows.items()
            ],
        )

    def read_expired_run(self, can_pin: bool = True) -> None:
        """Reads the oldest run whose retention has ended, which recomputes its evicted windows."""
        if not self.expiring_runs or self.expiring_runs[0][0] > time.monotonic():
            return
        _, run_id, flow = self.expiring_runs.popleft()
        match self.random.choice(["download", "download", "subscription", "lookup", "pin"]):
            case "subscription":
                self.follow_source(run_id, flow, None, 30)
            case "lookup":
                self.look_up_latest(run_id, flow)
            case "pin" if can_pin:
                self.api.send_request(f"runs/{run_id}/pin", {}, timeout=50)
        self.read_results(run_id, flow, is_complete=True)
        self.history.write_event("expired_read", run_id=run_id)

    def follow_source(
        self,
        source: str,
        flow: Flow,
        after: OptionalTime,
        seconds: int,
        end: int | None = None,
        starts_at_latest: bool = False,
    ) -> tuple[OptionalTime, JsonObject | None]:
        """Subscribes across gateways for `seconds`. Returns the last window's end, and the final
        event if there was one.
        """
        deadline, outcome = time.monotonic() + seconds, None
        while time.monotonic() < deadline and outcome is None:
            windows, start_time = [], time.time_ns()
            keys, columns = self.select_keys(flow), self.select_columns(flow)
            names, is_lookup = columns or list(flow["outputs"]), starts_at_latest and not after
            try:
                with self.api.open_response(
                    f"results/{source}/subscription",
                    timeout=3,
                    after=after and format_time(after),
                    to=end and format_time(end),
                    key=keys,
                    column=columns,
                    start_at_latest="true" if is_lookup else None,
                ) as stream:
                    while time.monotonic() < deadline and (
                        line := stream.readline()
                    ).rstrip().endswith(b"}"):
                        message = json.loads(line)
                        if "start" in message and not after and message["start"]["after"]:
                            after = parse_time(message["start"]["after"])
                        elif window := message.get("window"):
                            rows = [
                                list(row)
                                for row in zip(
                                    window["keys"],
                                    *(window["values"][name] for name in names),
                                    strict=False,
                                )
                            ]
                            window_end = parse_time(window["window_end"])
                            rows_hash = self.store_rows(
                                names, window_end, parse_time(window["as_of"]), rows
                            )
                            windows.append(
                                [
                                    window_end,
                                    window["content_hash"][:20],
                                    rows_hash,
                                    window.get("source"),
                                    time.time_ns(),
                                ]
                            )
                        elif "end" in message:
                            outcome = {"code": "END"}
                        elif "error" in message or "code" in message:
                            error = message.get("error", message)
                            self.history.write_event(
                                "subscription_error", source=source, error=error
                            )
                            outcome = None if error["retryable"] else error
                            time.sleep(0.3)
            except (*TRANSPORT_ERRORS, json.JSONDecodeError):
                self.api.select_next_gateway()
                time.sleep(0.2)
            is_complete = bool(end) and outcome == {"code": "END"}
            if windows or is_complete:
                self.history.write_event(
                    "read",
                    start_time=start_time,
                    source=source,
                    start=after,
                    end=end,
                    is_complete=is_complete,
                    keys=keys,
                    columns=columns,
                    is_lookup=is_lookup,
                    format="subscription",
                    windows=windows,
                )
                after = windows[-1][0] if windows else after
        return after, outcome

    def follow_run(
        self, run_id: str, flow: Flow, after: OptionalTime, seconds: int, source: str | None = None
    ) -> OptionalTime:
        """Like follow_source, and retries the run if it has failed or is cancelled."""
        after, outcome = self.follow_source(source or run_id, flow, after, seconds)
        if outcome and outcome["code"] != "END":
            self.history.write_event("run_end", run=self.api.fetch_json(f"runs/{run_id}"))
            time.sleep(2)
            self.retry_run(run_id)
        return after

    def inspect_run(self, run_id: str, windows: list[Window]) -> None:
        attempts = self.api.fetch_json(f"runs/{run_id}/attempts")["attempts"]
        self.history.write_event("attempts", run_id=run_id, attempts=attempts)
        ends = {window[0] for window in windows}
        takeovers = [
            parse_time(attempt["first_window_end"])
            for attempt in attempts[1:]
            if attempt["first_window_end"]
        ]
        for window_end in [
            *self.random.sample(sorted(ends), min(1, len(ends))),
            *sorted(ends.intersection(takeovers))[:3],
        ]:
            response = self.api.send_request(
                f"results/{run_id}/explain",
                None,
                ["NOT_FOUND", "INVALID_ARGUMENT"],
                timeout=20,
                window_end=format_time(window_end),
                key=self.random.choice(KEYS[:8]),
                limit=3,
            )
            if response.status == 200:
                self.history.write_event(
                    "explanation", run_id=run_id, answer=response.parse_json() | {"flow": None}
                )

    def verify_run(self, run_id: str, flow: Flow) -> None:
        response = self.api.send_request(
            f"runs/{run_id}/verify",
            {"idempotency_key": uuid.uuid4().hex},
            ["INVALID_STATE", "INVALID_ARGUMENT"],
            timeout=10,
        )
        if response.status == 200:
            self.history.write_event(
                "submit",
                start_time=response.start_time,
                run_id=response.parse_json()["run_id"],
                flow=flow,
                run=response.parse_json(),
                start=None,
                end=None,
                options={"verify": run_id},
            )
            self.wait_for_success(response.parse_json()["run_id"], flow)
        else:
            self.history.write_event("refusal", flow=flow, error=response.parse_json())

    def run_flow(
        self,
        flow: Flow,
        snapshot: JsonObject,
        earliest_time: int,
        latest_time: int | None = None,
        operation: str | None = None,
        window_count: int | None = None,
    ) -> str | None:
        """Runs a flow over a random range of a snapshot. Returns its version, if it has one."""
        self.read_expired_run()
        choose = self.random.choice
        operation = operation or choose(
            [
                "batch",
                "batch",
                "batch",
                "replay",
                "paced",
                "recompute",
                "cancel",
                "preview",
                "follow",
                "verify",
                "retain",
                "retain",
            ]
        )
        frontier = min(snapshot["datasets"][name]["frontier"] for name in list_datasets(flow))
        end = min(frontier - get_delay(flow), latest_time or frontier) - choose(
            [0, 0, 0, self.random.randrange(40 * SECOND)]
        )
        window_count = window_count or choose([3, 20, 20, 60, 250 if operation != "paced" else 40])
        start = max(earliest_time, end - flow["window"] * MILLISECOND * window_count)
        if start >= end:
            return None
        options = {
            "replay": {"mode": "replay"},
            "paced": {"mode": "replay", "speed": (end - start) / SECOND / 5},
            "recompute": {"recompute": True},
            "preview": {"preview": True},
            "retain": {"retain": choose(["PT1S", "PT4S"])},
        }.get(operation, {})
        grid = [flow["params"]["n"], *range(7, choose([9, 9, 18]))] if flow["params"] else None
        runs = self.submit_runs(
            flow, start, end, grid, snapshot_id=snapshot["snapshot_id"], **options
        )
        for run_id, run_flow in runs:
            if operation == "cancel":
                time.sleep(self.random.random() / 10)
                self.api.send_request(f"runs/{run_id}/cancel", {}, ["INVALID_STATE"])
            if operation in ("follow", "paced") or (
                operation == "preview" and self.random.random() < 0.5
            ):
                self.follow_source(run_id, run_flow, start, 30, end)
            self.wait_for_success(run_id, run_flow)
            windows = self.read_results(
                run_id, run_flow, is_complete=True, allows_url=operation != "preview"
            )
            if operation == "retain":
                self.expiring_runs.append((time.monotonic() + EVICTION_SECONDS, run_id, run_flow))
            elif operation != "preview" and self.random.random() < 0.2:
                self.look_up_latest(run_id, run_flow)
            if operation != "preview" and self.random.random() < 0.4:
                self.inspect_run(run_id, windows)
            if operation == "verify":
                self.verify_run(run_id, run_flow)
        return self.find_reference(flow) if runs and operation != "preview" else None
