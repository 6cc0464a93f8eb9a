"""The client that starts new generations of a dataset."""

from __future__ import annotations

import threading
import time
import uuid
from typing import TYPE_CHECKING, Any

from history_check.flows import KEYS, get_delay
from history_check.record import (
    MILLISECOND,
    SECOND,
    Response,
)
from history_check.types import (
    Flow,
    JsonObject,
    Version,
)
from history_check.writers import (
    BASE_COLUMNS,
    HISTORY_START,
    IDS,
    Producer,
    VersionGenerator,
    encode_versions,
    export_snapshot,
    import_versions,
    record_snapshot,
    send_seal,
)

if TYPE_CHECKING:
    from history_check.load import Load


class GenerationClient:
    """Imports, backfills, reverts and compacts one dataset in turn. The dataset `marks` also has a
    feed and streams.
    """

    def __init__(self, load: Load, dataset: str) -> None:
        self.load, self.dataset, self.client = load, dataset, load.create_analyst()
        self.api, self.random, self.is_live = (
            self.client.api,
            self.client.random,
            dataset == "marks",
        )
        self.start = load.start_time - 100 * SECOND if self.is_live else HISTORY_START
        self.versions = VersionGenerator(self.random, has_ids=not self.is_live)
        self.generation, self.frontier = 0, self.start
        self.import_ids: list[int] = []
        self.snapshots: list[tuple[JsonObject, list[int]]] = []
        self.rows_by_import: dict[int, list[Version]] = {}
        self.flows = [
            load.flows.create_flow(
                dataset,
                {"main": {"dataset": dataset}},
                start=self.start + 50 * SECOND * self.is_live if index == 0 else None,
            )
            for index in range(3)
        ]
        self.import_period(60)
        if self.is_live:
            self.producer, self.feed_lock = (
                Producer(load.create_analyst().api, self.random, dataset, "feed", "revisions", 15),
                threading.Lock(),
            )
            self.versions.identities = self.producer.versions.identities
            load.start_loop("marks_producer", 0.3, self.append_batch)
            self.snapshots.clear()
            self.seal_dataset()

    def append_batch(self) -> None:
        with self.feed_lock:
            self.producer.append_batch()

    def send_import(self, start: int, seconds: int, generation: int, **query: Any) -> None:
        rows = [
            self.versions.create_version(now + next(IDS))
            for now in range(start, start + seconds * SECOND, 100 * MILLISECOND)
        ]
        self.send_rows(rows, generation, **query)

    def send_rows(self, rows: list[Version], generation: int, **query: Any) -> None:
        import_id, response = import_versions(
            self.api,
            self.random,
            self.dataset,
            rows,
            generation,
            not self.is_live,
            repeats="revisions" if self.is_live else None,
            **query,
        )
        self.load.faults.wait_for_delayed_requests(response)
        self.import_ids, self.rows_by_import[import_id] = [*self.import_ids, import_id], rows

    def list_rows(self) -> list[Version]:
        return [row for import_id in self.import_ids for row in self.rows_by_import[import_id]]

    def assert_refusal(
        self, promise: str, expected_code: str, content: bytes, **query: Any
    ) -> None:
        response = self.api.send_request(
            f"datasets/{self.dataset}/import", content, [expected_code], timeout=12, **query
        )
        self.load.faults.wait_for_delayed_requests(response)
        self.api.history.write_event(
            "assertion",
            promise=promise,
            subject=f"import into {self.dataset}",
            expected=expected_code,
            actual=response.get_code(),
        )

    def import_partial_revision(self) -> None:
        """Sends refused imports, and then a revision that omits the column `size`."""
        newest = {tuple(row[:3]): row for row in sorted(self.list_rows(), key=lambda row: row[3])}
        original = self.random.choice([row for row in newest.values() if "size" in (row[4] or {})])
        revision, columns = (
            [*original[:3], self.frontier + SECOND, {"price": next(IDS), "tag": "x"}],
            ["price", "tag"],
        )
        self.assert_refusal(
            "I11", "INVALID_INPUT", encode_versions([revision], columns, self.random)
        )
        self.assert_refusal(
            "I12 G8",
            "BEHIND_FRONTIER",
            encode_versions(
                [[*revision[:3], self.frontier, revision[4]]], BASE_COLUMNS, self.random
            ),
        )
        self.assert_refusal(
            "I1",
            "INVALID_INPUT",
            encode_versions(
                [revision, [KEYS[1], *revision[1:4], {"price": "text"}]], BASE_COLUMNS, self.random
            ),
        )
        rule = self.random.choice(["keep", "null"])
        revision[4] |= {"size": original[4]["size"]} if rule == "keep" else {}
        self.send_rows([revision], self.generation, columns=columns, missing_columns=rule)
        self.seal_dataset(self.frontier + 2 * SECOND)

    def run_with_defaults(self) -> None:
        flow = self.bind_flow(self.generation)
        if not flow["start"]:
            start = min(row[1] for row in self.list_rows()) - 1
            for run_id, _ in self.client.submit_runs(
                flow, start, self.frontier - get_delay(flow), is_default_range=True
            ):
                self.client.wait_for_success(run_id, flow)
                self.client.read_results(run_id, flow, is_complete=True)

    def wait_for_end(self, run_id: str) -> JsonObject:
        """Returns the run once it has ended, or after 200 s."""
        deadline = time.monotonic() + 200
        while (run := self.api.fetch_json(f"runs/{run_id}", wait_millis=2000))[
            "state"
        ] == "running" and time.monotonic() < deadline:
            pass
        return dict(run)

    def assert_on_seal_failure(self, run_id: str, flow: Flow) -> None:
        run = self.wait_for_end(run_id)
        self.api.history.write_event(
            "assertion",
            promise="P12",
            subject=f"on-seal run {run} after a new generation",
            expected="failed",
            actual=run["state"],
        )
        self.client.read_results(run_id, flow)

    def start_paced_replay(self) -> list[tuple[str, Flow]]:
        """Starts a run of a new flow that names no snapshot, and publishes for about 5 s."""
        flow = self.bind_flow(self.generation)
        outputs = flow["outputs"]
        flow["outputs"] = outputs | {"out0": ["+", outputs["out0"], ["constant", next(IDS)]]}
        start, end = self.frontier - 25 * SECOND, self.frontier - get_delay(flow)
        return self.client.submit_runs(flow, start, end, mode="replay", speed=5)

    def assert_no_reverted_windows(self, run_id: str, flow: Flow, frontier: int) -> None:
        """Expects no further window after `frontier`, once the revert has been acknowledged."""
        earlier_ends = {window[0] for window in self.client.read_results(run_id, flow)}
        run = self.wait_for_end(run_id)
        ends = [window[0] for window in self.client.read_results(run_id, flow)]
        reverted_ends = [
            end for end in ends if end not in earlier_ends and end + get_delay(flow) > frontier
        ]
        self.api.history.write_event(
            "assertion",
            promise="A15",
            subject=f"windows of {run_id} after a revert",
            expected=[],
            actual=reverted_ends,
        )
        if (run["error"] or {}).get("code") == "BEYOND_FRONTIER":
            self.api.history.write_event("reverted_run", run_id=run_id)
        elif run["state"] == "running":
            raise TimeoutError(f"run_id={run_id} has not ended after a revert: {run}")
        else:
            self.api.history.write_event("run_end", run=run)

    def import_period(self, seconds: int = 8) -> None:
        self.send_import(self.frontier, seconds, self.generation)
        self.frontier += seconds * SECOND
        self.seal_dataset(self.frontier)

    def add_snapshot(self, response: Response) -> None:
        self.snapshots.append(
            (record_snapshot(self.api, response, self.generation), self.import_ids)
        )
        self.load.faults.wait_for_delayed_requests(response)
        self.frontier = self.snapshots[-1][0]["datasets"][self.dataset]["frontier"]

    def seal_dataset(self, frontier: int | None = None) -> None:
        self.add_snapshot(send_seal(self.api, [self.dataset], frontier))

    def start_generation(self) -> None:
        self.generation += 1
        self.api.history.write_event(
            "generation",
            dataset=self.dataset,
            generation=self.generation,
            import_ids=self.import_ids,
        )

    def backfill_rows(self) -> None:
        self.start_generation()
        self.send_import(
            (self.frontier // SECOND - self.random.randint(5, 40)) * SECOND,
            4,
            self.generation,
            backfill="true",
            stop_streams="true",
        )
        self.seal_dataset(None if self.is_live else self.frontier)

    def revert_dataset(
        self, target: tuple[JsonObject, list[int]], is_refusal_allowed: bool = False
    ) -> None:
        request = {
            "to": target[0]["snapshot_id"],
            "stop_streams": True,
            "idempotency_key": uuid.uuid4().hex,
        }
        response = self.api.send_request(
            f"datasets/{self.dataset}/revert",
            request,
            ["INVALID_STATE"] if is_refusal_allowed else [],
            timeout=15,
        )
        if response.status == 200:
            self.import_ids = target[1]
            self.start_generation()
            self.add_snapshot(response)
            self.api.history.write_event(
                "assertion",
                promise="A12 C15",
                subject="repeated revert",
                expected=response.parse_json()["snapshot_id"],
                actual=self.api.fetch_json(f"datasets/{self.dataset}/revert", request)[
                    "snapshot_id"
                ],
            )

    def bind_flow(self, generation: int) -> Flow:
        return self.random.choice(self.flows) | {
            "inputs": {"main": {"dataset": self.dataset, "generation": generation}}
        }

    def run_operation(self) -> None:
        operation = self.random.choice(
            [
                "append",
                "append",
                "backfill",
                "revert",
                "compact",
                "run",
                "run",
                "export",
                *([] if self.is_live else ["partial", "defaults"]),
            ]
        )
        snapshot = self.random.choice([self.snapshots[-1], self.random.choice(self.snapshots)])
        streams = []
        if self.is_live and operation in ("backfill", "revert"):
            streams = self.client.submit_runs(
                self.bind_flow(self.generation), time.time_ns() - 20 * SECOND, mode="live"
            )
            for run_id, flow in streams:
                self.client.follow_run(run_id, flow, None, 5)
                content = encode_versions(
                    [self.load.create_first_version(self.start + next(IDS))],
                    BASE_COLUMNS,
                    self.random,
                    False,
                )
                self.assert_refusal("A13 I12", "INVALID_STATE", content, backfill="true")
        has_on_seal_run = (
            not self.is_live and operation in ("backfill", "revert") and self.random.random() < 0.5
        )
        on_seal_runs = (
            self.client.submit_runs(
                self.bind_flow(self.generation), self.frontier - 20 * SECOND, on_seal=True
            )
            if has_on_seal_run
            else []
        )
        has_replay = not self.is_live and operation == "revert"
        replays = self.start_paced_replay() if has_replay else []
        replay_generation = self.generation
        match operation:
            case "append":
                self.seal_dataset() if self.is_live else self.import_period()
            case "backfill":
                self.backfill_rows()
            case "revert" if self.is_live and self.random.random() < 0.6:
                with self.feed_lock:
                    self.seal_dataset()
                    snapshot = self.snapshots[-1]
                    self.backfill_rows()
                    self.revert_dataset(snapshot)
            case "revert":
                self.revert_dataset(snapshot, self.is_live)
            case "compact":
                self.api.send_once(f"datasets/{self.dataset}/compact", {}, timeout=20)
            case "run":
                self.client.run_flow(
                    self.bind_flow(snapshot[0]["generation"]), snapshot[0], self.start
                )
            case "export":
                export_snapshot(self.api, self.dataset, snapshot[0])
            case "partial":
                self.import_partial_revision()
            case "defaults":
                self.run_with_defaults()
        for run_id, flow in replays:
            is_retained = snapshot[0]["generation"] == replay_generation
            self.assert_no_reverted_windows(run_id, flow, self.frontier if is_retained else 0)
        for run_id, flow in on_seal_runs:
            self.assert_on_seal_failure(run_id, flow)
        for run_id, flow in streams:
            self.api.send_request(f"runs/{run_id}/stop", {}, ["INVALID_STATE"])
            self.client.read_results(run_id, flow)
