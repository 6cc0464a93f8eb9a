"""The concurrent clients of one campaign."""

import itertools
import random
import threading
import time
import traceback
import uuid
from collections import defaultdict
from pathlib import Path
from random import Random
from typing import Any

from history_check.faults import FaultInjector
from history_check.flows import (
    IS_LARGE,
    KEYS,
    STATED_GENERATION,
    FlowGenerator,
    get_delay,
    has_calendar,
)
from history_check.generations import GenerationClient
from history_check.readers import EVICTION_SECONDS, Analyst
from history_check.record import (
    LIMITED_USER,
    MILLISECOND,
    SECOND,
    Api,
    History,
    format_time,
    parse_time,
    read_events,
)
from history_check.types import Flow, JsonObject, Operation, Version
from history_check.writers import (
    HISTORY_START,
    IDS,
    CalendarEditor,
    Producer,
    VersionGenerator,
    decode_versions,
    export_snapshot,
    import_versions,
    record_snapshot,
    send_seal,
)

LIVE_DATASETS = ["ticks", "quotes", "sectors", "ratings"]


class Load:
    """Each create_* method in start_clients does its set-up, and returns the operation that its
    thread repeats.
    """

    def __init__(
        self, config_file: Path, history: History, seed: int, faults: FaultInjector
    ) -> None:
        self.config_file, self.history, self.faults = config_file, history, faults
        self.random, self.stop_event = Random(seed), threading.Event()
        self.threads: list[threading.Thread] = []
        self.columns: dict[str, list[str]] = defaultdict(lambda: ["price", "price", "size"])
        self.flows = FlowGenerator(Random(seed + 1), self.columns)
        self.snapshots: dict[str, JsonObject] = {}
        self.versions: dict[str, list[JsonObject]] = defaultdict(list)
        self.long_streams: list[tuple[str, Flow]] = []
        self.tokens: dict[str, str | None] = {"admin": None}
        self.start_time = time.time_ns() // SECOND * SECOND
        self.history_frontier = self.calendar_cursor = HISTORY_START + 100 * SECOND

    def create_analyst(self, user: str = "admin") -> Analyst:
        return Analyst(
            Api(self.config_file, self.history, self.tokens[user]),
            Random(self.random.random()),
            user,
        )

    def start_loop(
        self,
        name: str,
        interval_seconds: float,
        operation: Operation,
        stop_event: threading.Event | None = None,
    ) -> threading.Thread:
        def repeat_operation() -> None:
            while not (stop_event or self.stop_event).wait(interval_seconds * 2 * random.random()):
                try:
                    operation()
                except Exception:
                    self.history.write_event("client_error", error=traceback.format_exc()[-1500:])
                    time.sleep(2)

        thread = threading.Thread(target=repeat_operation, name=name, daemon=True)
        thread.start()
        self.threads.append(thread)
        return thread

    def start_clients(self) -> None:
        admin = self.create_analyst()
        for user in ("alice", "bob", LIMITED_USER):
            self.tokens[user] = admin.api.fetch_json(
                "users", {"name": user, "roles": ["analyst"], "idempotency_key": user}
            )["token"]
        clients: list[tuple[Any, ...]] = [
            (self.create_importer, 1.5),
            (self.create_racing_importer, 2),
            (self.create_live_importer, 4, "ticks"),
            (self.create_live_importer, 3, "sectors"),
            (self.create_live_importer, 3, "ratings"),
            (self.create_closing_importer, 1),
            (self.create_producer, 0.2, "ticks", 1),
            (self.create_producer, 0.2, "ticks", 2),
            (self.create_producer, 0.4, "quotes", 3),
            (self.create_sealer, 2),
            (self.create_compactor, 6),
            (self.create_calendar_editor, 3, "live"),
            (self.create_calendar_editor, 1, "history"),
            (self.create_record_reader, 2),
            (self.create_stated_client, 2),
            (self.create_sweep_client, 3, False),
            (self.create_sweep_client, 3, True),
            (self.create_staged_client, 2),
            (self.create_limited_client, 2),
            *[(self.create_resubmitter, 1)] * 3,
            (self.create_user_manager, 3),
            (self.create_generation_client, 0.5, "vintages"),
            (self.create_generation_client, 0.5, "marks"),
            (self.create_alias_client, 2),
            (self.create_on_seal_client, 1),
            (self.create_on_seal_client, 1),
            *(
                (self.create_batch_client, 0.7, user, family)
                for user in ("alice", "bob")
                for family in ("live", "history")
            ),
            *((self.create_long_stream, 0.1, index) for index in range(3)),
            (self.create_lookup_client, 0.3),
            *((self.create_short_streams, 1, user) for user in ("alice", "bob", "alice", "admin")),
        ]
        for index, (create_client, interval_seconds, *arguments) in enumerate(clients):
            name = "-".join(
                map(str, [create_client.__name__.removeprefix("create_"), *arguments, index])
            )
            self.start_loop(name, interval_seconds, create_client(*arguments))

    def stop_clients(self) -> None:
        self.stop_event.set()
        deadline = time.monotonic() + 120
        for thread in self.threads:
            thread.join(max(0, deadline - time.monotonic()))
            if thread.is_alive():
                self.history.write_event(
                    "client_error",
                    error=f"{thread.name} is still blocked 120 s after the load ended",
                )

    def create_importer(self) -> Operation:
        client = self.create_analyst()
        versions = VersionGenerator(client.random)

        def import_period(start: int | None = None) -> None:
            start, end = start or self.history_frontier, self.history_frontier + 5 * SECOND
            rows = [
                versions.create_version(known_time)
                for known_time in range(start + 20 * MILLISECOND, end + 1, 20 * MILLISECOND)
            ]
            client.random.shuffle(rows)
            import_versions(client.api, client.random, "history", rows)
            self.history_frontier = end
            self.snapshots["history"] = record_snapshot(
                client.api, send_seal(client.api, ["history"], end)
            )

        import_period(HISTORY_START)
        return import_period

    def create_racing_importer(self) -> Operation:
        """Imports rows just beyond the frontier while another client seals."""
        client = self.create_analyst()
        versions = VersionGenerator(client.random)

        def import_rows() -> None:
            start = self.history_frontier + client.random.choice([-1, 1, 4]) * SECOND
            rows = [
                versions.create_version(start + index * 9 * MILLISECOND + next(IDS))
                for index in range(40)
            ]
            import_versions(
                client.api, client.random, "history", rows, allowed_codes=["BEHIND_FRONTIER"]
            )

        return import_rows

    def create_live_importer(self, dataset: str) -> Operation:
        """Imports history, and then deliveries whose known times are near the present."""
        client = self.create_analyst()
        versions, last_time = (
            VersionGenerator(client.random, 0.15 if dataset == "ticks" else 0.3),
            self.start_time - SECOND,
        )
        step = (25 if dataset == "ticks" else 400) * MILLISECOND
        if dataset == "ticks":  # One of the producers revises these rows.
            old_versions, end = VersionGenerator(client.random), last_time - 120 * SECOND
            self.old_rows = [
                old_versions.create_version(end + index * 50 * MILLISECOND)
                for index in range(-420_000 if IS_LARGE else -2000, 0)
            ]
            import_versions(client.api, client.random, dataset, self.old_rows)
        import_versions(
            client.api,
            client.random,
            dataset,
            [
                versions.create_version(now)
                for now in range(last_time - 120 * SECOND, last_time, step)
            ],
        )

        def import_delivery() -> None:
            nonlocal last_time
            start = max(
                last_time,
                time.time_ns()
                + client.random.choice([1, 2, 5] if dataset == "ticks" else [-4, -1, 0, 2])
                * SECOND,
            )
            rows = [
                versions.create_version(last_time := start + (index + 1) * 90 * MILLISECOND)
                for index in range(20)
            ]
            import_versions(
                client.api, client.random, dataset, rows, allowed_codes=["BEHIND_FRONTIER"]
            )

        return import_delivery

    def create_closing_importer(self) -> Operation:
        """Opens and closes a dataset that no stream reads, and imports vintages in any order."""
        client = self.create_analyst()
        versions = VersionGenerator(client.random, 0.6)
        known_times = itertools.count(self.start_time - 100 * SECOND, 50 * MILLISECOND)
        import_versions(client.api, client.random, "notices", [self.create_first_version()])

        def import_deliveries() -> None:
            client.api.send_request("datasets/notices/open", {})
            rows = [versions.create_version(next(known_times)) for _ in range(30)]
            client.random.shuffle(rows)
            import_versions(client.api, client.random, "notices", rows[:10])
            import_versions(client.api, client.random, "notices", rows[10:20])
            frontier = parse_time(client.api.fetch_json("datasets/notices/close", {})["frontier"])
            import_versions(
                client.api, client.random, "notices", rows[20:], closed_frontier=frontier
            )
            self.snapshots["notices"] = record_snapshot(
                client.api, send_seal(client.api, ["notices"])
            )

        import_deliveries()
        return import_deliveries

    def create_stated_client(self) -> Operation:
        """Runs flows over the late deliveries, by their known times or by their visible times."""
        client = self.create_analyst()

        def run_flow() -> None:
            dataset = client.random.choice(["sectors", "notices", "notices"])
            snapshot = self.snapshots["notices" if dataset == "notices" else "live"]
            is_stated = client.random.random() < 0.7
            source = {"dataset": dataset, "generation": STATED_GENERATION if is_stated else 0}
            flow = self.flows.create_flow(f"stated{next(IDS) % 5}", {"main": source})
            end = snapshot["datasets"][dataset]["sealed_frontier" if is_stated else "frontier"]
            client.run_flow(flow, snapshot, end - 60 * SECOND, end - flow["delay"] * MILLISECOND)

        return run_flow

    def create_producer(self, dataset: str, index: int) -> Operation:
        client = self.create_analyst()
        if dataset == "quotes":
            import_versions(
                client.api, client.random, dataset, [self.create_first_version()], has_ids=False
            )
        producer = Producer(
            client.api,
            client.random,
            dataset,
            f"feed-{index}",
            "records" if dataset == "quotes" else None,
            50 if dataset == "ticks" else 30,
            self.columns[dataset] if index == 1 else None,
        )
        if index == 2:
            producer.versions.identities = [
                row[:3] for row in self.old_rows[:: 1 + len(self.old_rows) // 2000]
            ]
            producer.sized_identities = {
                tuple(row[:3]) for row in self.old_rows if "size" in (row[4] or {})
            }
        return producer.append_batch

    def create_first_version(self, known_time: int | None = None) -> Version:
        known_time = known_time or self.start_time - 130 * SECOND
        return [KEYS[0], known_time, 0, known_time, {"price": 1, "size": 1, "tag": "x"}]

    def create_sealer(self) -> Operation:
        api = self.create_analyst().api

        def seal_datasets() -> None:
            self.snapshots["live"] = record_snapshot(api, send_seal(api, LIVE_DATASETS))

        seal_datasets()
        return seal_datasets

    def create_compactor(self) -> Operation:
        client = self.create_analyst()
        paths = [
            f"datasets/{name}/compact"
            for name in [*LIVE_DATASETS, "ticks", "history", "vintages", "marks", "notices"]
        ] + ["admin/caches/drop"]
        return lambda: client.api.send_once(client.random.choice(paths), {}, timeout=20)

    def create_calendar_editor(self, family: str) -> Operation:
        client = self.create_analyst()
        get_time = time.time_ns if family == "live" else lambda: self.calendar_cursor
        editor = CalendarEditor(
            client.api,
            client.random,
            family,
            get_time() - 900 * SECOND,
            get_time() + 160 * SECOND,
            get_time,
        )
        return lambda: self.faults.wait_for_delayed_requests(editor.change_calendar())

    def create_record_reader(self) -> Operation:
        client = self.create_analyst()

        def read_records() -> None:
            dataset = client.random.choice(["ticks", "history", "sectors", "notices"])
            is_stated = dataset in ("sectors", "notices") and client.random.random() < 0.5
            sealed = self.snapshots.get(dataset, self.snapshots["live"])["datasets"][dataset]
            frontier = sealed["sealed_frontier" if is_stated else "frontier"]
            as_of, key = (
                frontier - client.random.choice([0, client.random.randrange(60) * SECOND]),
                client.random.choice(KEYS[1:12]),
            )
            query: JsonObject = {
                "key": key,
                "from_": format_time(as_of - 30 * SECOND),
                "to": format_time(as_of + SECOND),
                "format": "jsonl",
                "timeout": 20,
            }
            for endpoint, as_of_text in (("records", format_time(as_of)), ("history", None)):
                as_stated = "true" if is_stated and as_of_text else None
                response = client.api.send_request(
                    f"datasets/{dataset}/{endpoint}", as_of=as_of_text, as_stated=as_stated, **query
                )
                self.history.write_event(
                    "records",
                    endpoint=endpoint,
                    generation=STATED_GENERATION if as_stated else 0,
                    dataset=dataset,
                    key=key,
                    as_of=as_of,
                    versions=decode_versions(response),
                )

        return read_records

    def create_flow(
        self, client: Analyst, family: str, name: str, allows_calendar: bool = True, **options: Any
    ) -> Flow:
        choose, draw = client.random.choice, client.random.random
        inputs = {
            "main": {"dataset": "ticks" if family == "live" else "history"}
            | ({"keys": KEYS[: choose([3, 9])]} if draw() < 0.15 else {})
        }
        if family == "live" and draw() < 0.5:
            inputs["side"] = {
                "dataset": choose(["quotes", "quotes", "quotes", "sectors", "sectors", "ratings"])
            }
        upstreams = list(
            {
                str(each["flow"]): each
                for each in self.versions[family][-12:]
                if allows_calendar or not has_calendar(each["flow"])
            }.values()
        )
        client.random.shuffle(upstreams)
        if upstreams and draw() < 0.3:
            inputs = (inputs if draw() < 0.6 else {}) | {
                f"up{index}": each for index, each in enumerate(upstreams[: choose([1, 1, 2])])
            }
        now = time.time_ns() if family == "live" else self.calendar_cursor
        start = (now // SECOND - choose([5, 45, 80])) * SECOND if draw() < 0.25 else None
        return self.flows.create_flow(
            name,
            inputs,
            calendar=family if allows_calendar and draw() < 0.3 else None,
            start=start,
            **options,
        )

    def add_version(self, family: str, reference: str | None, flow: Flow) -> None:
        if reference:
            self.history.write_event("version", reference=reference, flow=flow)
        if reference and not flow["is_summary"] and str(flow).count("'reference'") < 3:
            self.versions[family].append({"reference": reference, "flow": flow})

    def create_batch_client(self, user: str, family: str) -> Operation:
        client = self.create_analyst(user)

        def run_flow() -> None:
            if self.versions[family] and client.random.random() < 0.35:
                version = client.random.choice(self.versions[family][-25:])
                client.read_results(
                    version["reference"],
                    flow := version["flow"],
                    self.start_time - 300 * SECOND if family == "live" else HISTORY_START,
                    has_rows=False,
                )
            else:
                flow = self.create_flow(
                    client,
                    family,
                    f"batch{next(IDS) % 20}",
                    has_param=client.random.random() < 0.15,
                    summary_rate=0.1,
                )
            if family == "live":
                reference = client.run_flow(
                    flow, self.snapshots[family], self.start_time - 80 * SECOND
                )
            else:
                # Runs stay behind the frontier, so that the calendar can change over sealed data.
                self.calendar_cursor = min(self.calendar_cursor + SECOND, self.history_frontier)
                reference = client.run_flow(
                    flow, self.snapshots[family], HISTORY_START + 15 * SECOND, self.calendar_cursor
                )
            self.add_version(family, reference, flow)

        return run_flow

    def create_sweep_client(self, is_summary: bool) -> Operation:
        """Runs sweeps with a costly common expression, which the cluster shares as a column. The
        runs of a summary flow are evaluated jointly.
        """
        client = self.create_analyst("alice")

        def run_sweep() -> None:
            family = client.random.choice(["live", "history"])
            flow = self.create_flow(
                client,
                family,
                "sweep",
                allows_calendar=is_summary,
                has_param=True,
                is_costly=True,
                summary_rate=float(is_summary),
            )
            client.run_flow(
                flow,
                self.snapshots[family],
                self.start_time - 80 * SECOND if family == "live" else HISTORY_START + 15 * SECOND,
                self.calendar_cursor if family == "history" and has_calendar(flow) else None,
                operation=client.random.choice(["batch", "batch", "cancel", "follow", "retain"]),
                window_count=100,
            )

        return run_sweep

    def create_staged_client(self) -> Operation:
        """Runs flows with many long lookbacks, which the staged executor evaluates."""
        client = self.create_analyst("bob")

        def run_flow() -> None:
            family, dataset = client.random.choice([("live", "ticks"), ("history", "history")])
            flow = self.flows.create_staged_flow("staged", dataset)
            client.run_flow(
                flow,
                self.snapshots[family],
                self.start_time - 80 * SECOND if family == "live" else HISTORY_START + 15 * SECOND,
                operation=client.random.choice(["batch", "batch", "cancel", "retain", "verify"]),
                window_count=2 if flow["params"] else client.random.choice([3, 12]),
            )

        return run_flow

    def create_resubmitter(self) -> Operation:
        """Submits old and new definitions under one name, at the same time as other clients."""
        client = self.create_analyst("alice")
        price = ["aggregate", "last", "main", ["column", "main", "price"], None]
        flow = self.flows.create_flow("contended", {"main": {"dataset": "history"}}) | {
            "filter": None,
            "outputs": {"out0": ["+", price, ["constant", "n"]], "out1": price, "out2": price},
        }

        def submit_flow() -> None:
            number = client.random.choice([1, 2, 3, next(IDS)])
            start = HISTORY_START + 20 * SECOND
            client.submit_runs(flow | {"params": {"n": number}}, start, start + 6 * SECOND)
            client.find_reference(flow)

        return submit_flow

    def create_limited_client(self) -> Operation:
        """Takes a user's byte quota away while a run commits, and while evicted rows are read."""
        admin, client = self.create_analyst(), self.create_analyst(LIMITED_USER)

        def set_quota(byte_count: int) -> None:
            quota = {"max_stored_bytes": byte_count, "max_queue_seconds": 1}
            self.faults.wait_for_delayed_requests(
                admin.api.send_request(f"users/{LIMITED_USER}", {"quota": quota})
            )

        def run_flow() -> None:
            flow = self.create_flow(client, "history", "limited", False, is_costly=True)
            snapshot = self.snapshots["history"]
            end = snapshot["datasets"]["history"]["frontier"] - get_delay(flow)
            options = {"snapshot_id": snapshot["snapshot_id"], "retain": "PT1S"}
            for run_id, _ in client.submit_runs(flow, end - 80 * SECOND, end, **options):
                set_quota(1)
                try:
                    # A pin counts toward the quota.
                    client.read_expired_run(can_pin=False)
                    client.api.send_request(f"runs/{run_id}", wait_millis=2000)
                finally:
                    set_quota(10**12)
                client.wait_for_success(run_id, flow)
                client.read_results(run_id, flow, is_complete=True)
                client.expiring_runs.append((time.monotonic() + EVICTION_SECONDS, run_id, flow))

        set_quota(10**12)
        return run_flow

    def start_stream(
        self, client: Analyst, flow: Flow, start: int | None
    ) -> tuple[str, str] | tuple[None, None]:
        for run_id, _ in client.submit_runs(flow, start, mode="live"):
            self.add_version("live", reference := client.find_reference(flow), flow)
            return run_id, reference
        return None, None

    def create_long_stream(self, index: int) -> Operation:
        client, after = self.create_analyst(), self.start_time - 20 * SECOND
        inputs = {
            "main": {"dataset": "ticks"},
            "side": self.versions["live"][-1]
            if index == 2
            else {"dataset": ["sectors", "quotes"][index]},
        }
        for _ in range(20):  # A random chain can be refused for its delay.
            flow = self.flows.create_flow(
                f"long{index}",
                inputs,
                calendar="live" if index == 1 else None,
                start=after if index else None,
            )
            if run_id := self.start_stream(client, flow, after)[0]:
                break
        if run_id is None:
            raise RuntimeError(f"20 flows were refused for long{index}")
        self.long_streams.append((run_id, flow))

        def follow_stream() -> None:
            nonlocal after
            after = client.follow_run(run_id, flow, after, 5)
            self.history.write_event("cursor", run_id=run_id, after=after)

        return follow_stream

    def create_lookup_client(self) -> Operation:
        client = self.create_analyst("bob")
        return lambda: client.look_up_latest(*client.random.choice(self.long_streams))

    def create_short_streams(self, user: str) -> Operation:
        client = self.create_analyst(user)

        def run_stream() -> None:
            is_repeat = client.random.random() < 0.3
            flow = (
                client.random.choice(self.versions["live"][-25:])["flow"]
                if is_repeat
                else self.create_flow(client, "live", f"stream{next(IDS) % 20}", summary_rate=0.1)
            )
            after = client.random.choice(
                [None, *(time.time_ns() + seconds * SECOND for seconds in (-70, -15, -3, 3))]
            )
            run_id, reference = self.start_stream(client, flow, after)
            if run_id is None or reference is None:
                return
            for _ in range(client.random.randint(1, 3)):
                after = client.follow_run(
                    run_id,
                    flow,
                    after,
                    1 if self.stop_event.is_set() else client.random.choice([3, 8, 15]),
                )
                if client.random.random() < 0.25:
                    client.api.send_request(f"runs/{run_id}/cancel", {}, ["INVALID_STATE"])
                    self.stop_event.wait(client.random.choice([0, 1, 9]))
                    client.retry_run(run_id)
            if after and client.random.random() < 0.4:
                client.follow_source(
                    reference, flow, after - client.random.choice([2, 30]) * SECOND, 2
                )
            client.api.send_request(f"runs/{run_id}/stop", {}, ["INVALID_STATE"])
            windows = client.read_results(run_id, flow)
            client.inspect_run(run_id, windows)
            if windows and client.random.random() < 0.4:
                client.verify_run(run_id, flow)

        return run_stream

    def create_on_seal_client(self) -> Operation:
        client = self.create_analyst("bob")

        def run_on_seal() -> None:
            flow, after = (
                self.create_flow(client, "history", "current", allows_calendar=False),
                self.history_frontier - 30 * SECOND,
            )
            for run_id, _ in client.submit_runs(flow, after, on_seal=True):
                self.add_version("history", client.find_reference(flow), flow)
                for _ in range(3):
                    after = client.follow_run(
                        run_id, flow, after, 1 if self.stop_event.is_set() else 8
                    )
                    if client.random.random() < 0.3:
                        client.api.send_request(f"runs/{run_id}/cancel", {}, ["INVALID_STATE"])
                        client.retry_run(run_id)
                last_end = (
                    self.snapshots["history"]["datasets"]["history"]["frontier"]
                    - get_delay(flow)
                    - flow["window"] * MILLISECOND
                )
                deadline = time.monotonic() + 200
                while after < last_end:
                    after = client.follow_run(run_id, flow, after, 2)
                    if time.monotonic() > deadline:
                        raise TimeoutError(
                            f"on-seal run has not reached last_end={last_end} in 200 s: "
                            f"{client.api.fetch_json(f'runs/{run_id}')}"
                        )
                client.api.send_request(f"runs/{run_id}/cancel", {}, ["INVALID_STATE"])
                client.read_results(run_id, flow)

        return run_on_seal

    def create_alias_client(self) -> Operation:
        client, subscriber, after = (
            self.create_analyst("alice"),
            self.create_analyst("bob"),
            self.start_time,
        )
        references = []
        for _ in range(2):
            flow = self.flows.create_flow(
                "signal", {"main": {"dataset": "ticks"}}, {"bar": 500, "window": 500, "delay": 300}
            )
            references.append(self.start_stream(client, flow, after)[1])
        client.api.fetch_json(f"aliases/{references[0]}", {"alias": "production"})

        def follow_alias() -> None:
            nonlocal after
            after, _ = subscriber.follow_source("alice:signal@production", flow, after, 5)

        def move_alias() -> None:
            references.reverse()
            body = {"alias": "production"} | (
                {"from": format_time(time.time_ns() + 3 * SECOND)}
                if client.random.random() < 0.2
                else {}
            )
            response = client.api.send_request(
                f"aliases/{references[0]}", body, ["INVALID_ARGUMENT"]
            )
            self.history.write_event(
                "alias_move",
                start_time=response.start_time,
                request=body,
                answer=response.parse_json(),
            )
            self.faults.wait_for_delayed_requests(response)
            client.read_results("alice:signal@production", flow, time.time_ns() - 20 * SECOND)
            denial = subscriber.api.send_request(
                f"aliases/{references[1]}", body, ["PERMISSION_DENIED"]
            )
            self.history.write_event(
                "assertion",
                promise="P8",
                subject="another user's alias move",
                expected=403,
                actual=denial.status,
            )

        self.start_loop("alias_subscriber", 0.1, follow_alias)
        return move_alias

    def create_generation_client(self, dataset: str) -> Operation:
        return GenerationClient(self, dataset).run_operation

    def create_user_manager(self) -> Operation:
        admin, owner = self.create_analyst(), self.create_analyst("alice")
        versions = VersionGenerator(owner.random)
        import_versions(
            owner.api,
            owner.random,
            "secret",
            [versions.create_version(HISTORY_START + index * SECOND // 4) for index in range(200)],
            is_private="true",
        )
        record_snapshot(owner.api, send_seal(owner.api, ["secret"]))
        flow = self.flows.create_flow("private", {"main": {"dataset": "secret"}})
        run_id = owner.submit_runs(flow, HISTORY_START, HISTORY_START + 40 * SECOND)[0][0]
        paths = [
            f"results/{run_id}",
            f"results/{run_id}/hashes",
            "results/alice:private@1",
            "datasets/secret/export",
        ]

        def assert_status(
            promise: str,
            token: str,
            path: str,
            expected: int,
            body: JsonObject | bytes | None = None,
        ) -> None:
            response = Api(self.config_file, self.history, token).send_request(
                path, body, ["UNAUTHENTICATED", "PERMISSION_DENIED"], timeout=20
            )
            self.history.write_event(
                "assertion",
                start_time=response.start_time,
                promise=promise,
                subject=path,
                expected=expected,
                actual=response.status,
            )

        def apply_change(
            client: Analyst, path: str, body: JsonObject | bytes | None, **options: Any
        ) -> Any:
            self.faults.wait_for_delayed_requests(
                response := client.api.send_request(path, body, **options)
            )
            self.history.write_event(
                "access_change", start_time=response.start_time, path=path, request=body
            )
            return response.parse_json()

        def cycle_user() -> None:
            name = f"user{next(IDS)}"
            creation = {"name": name, "roles": ["analyst"], "idempotency_key": uuid.uuid4().hex}
            token = apply_change(admin, "users", creation)["token"]
            assert_status("A5", token, "whoami", 200)
            assert_status("A1", "", "datasets", 401)
            assert_status("A10", token, owner.random.choice(paths), 403)
            assert_status("A3", token, f"runs/{run_id}/cancel", 403, {})
            assert_status("A8", token, "datasets/ticks/compact", 403, {})
            apply_change(owner, "datasets/secret/access", {"readers": [name]})
            assert_status("A10", token, owner.random.choice(paths), 200)
            apply_change(owner, "datasets/secret/access", {"revoked": [name]})
            assert_status("A9", token, owner.random.choice(paths), 403)
            new_token = apply_change(
                admin, f"users/{name}/token", {"idempotency_key": uuid.uuid4().hex}
            )["token"]
            assert_status("A5", new_token, "whoami", 200)
            apply_change(admin, f"users/{name}", {"roles": ["reader"]})
            apply_change(admin, "users", creation, allowed_codes=["ALREADY_EXISTS"])
            time.sleep(2.1)
            assert_status("A4 A5", token, "whoami", 401)
            assert_status("A2 A5", new_token, "flows/check", 403, {"flow": {"text": "bar 1s"}})
            apply_change(admin, f"users/{name}", None, method="DELETE", allowed_codes=["NOT_FOUND"])
            time.sleep(2.1)
            assert_status("A4 A5", new_token, "whoami", 401)

        return cycle_user

    def read_final_state(self, history_file: Path) -> None:
        client, events = self.create_analyst(), read_events(history_file)
        self.history.write_event(
            "alias_history", moves=client.api.fetch_json("aliases/alice:signal")["moves"]
        )
        for names in (LIVE_DATASETS, ["history"], ["notices"]):
            snapshot = record_snapshot(client.api, send_seal(client.api, names))
            for name in names:
                export_snapshot(client.api, name, snapshot, is_final=True)
        for snapshot in client.random.sample(events["snapshot"], 3 if IS_LARGE else 8):
            export_snapshot(client.api, client.random.choice(list(snapshot["datasets"])), snapshot)
        for submit in events["submit"]:
            if not submit["options"].get("preview"):
                windows = client.read_results(
                    submit["run_id"],
                    submit["flow"],
                    has_rows=submit["run"]["mode"] == "live" or client.random.random() < 0.3,
                )
                if submit["client"] == "MainThread" and submit["run"]["mode"] == "live":
                    client.inspect_run(submit["run_id"], windows)
                    client.verify_run(submit["run_id"], submit["flow"])
        for dataset in ("history", "vintages"):
            self.history.write_event(
                "audit",
                dataset=dataset,
                changes=client.api.fetch_json("audit", target=dataset, action="import", limit=1000)[
                    "changes"
                ],
            )
        self.history.write_event("status", status=client.api.fetch_json("cluster", timeout=15))

    def read_restored_state(self, history_file: Path, config_file: Path, backup_time: int) -> None:
        client, events = (
            Analyst(Api(config_file, self.history), self.random, "admin"),
            read_events(history_file),
        )
        snapshots = {
            name: snapshot
            for snapshot in events["snapshot"]
            if snapshot["time"] < backup_time
            for name in snapshot["datasets"]
        }
        for name, snapshot in snapshots.items():
            export_snapshot(client.api, name, snapshot)
        for submit in events["submit"]:
            if submit["time"] < backup_time and not submit["options"].get("preview"):
                client.read_results(
                    submit["run_id"],
                    submit["flow"],
                    end=backup_time - 3 * SECOND,
                    has_rows=client.random.random() < 0.3,
                    backup_time=backup_time,
                )
