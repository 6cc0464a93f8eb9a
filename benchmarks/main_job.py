"""Time the main job beside exact, preloaded Polars, and check that the answers agree.

The cluster and Polars are pinned to the same cores and run alternately. A run is timed from its
HTTP submission until its last window is durably published. Each timed run has a flow id of its
own, so it reuses no published window. Only the command line and the HTTP API are used.

The case "new expression" is an analyst's third run and the next ones on a new cluster. Each has a
record expression that no earlier run had, and is timed as a whole `fenceline run` process.

The data generator and the peers are in comparison/.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
COMPARISON_DIRECTORY = ROOT_DIRECTORY / "benchmarks/comparison"
FLOW_NAMES = ["intraday", "daily"]
TINY_FLOW = "flow tiny\ninput tiny\nbar 1d\nparam n = 1\noutput x = last(tiny.price) * n\n"
TINY_RUN_COUNT = 200
CLI_CALL_COUNT = 10
TURNOVER = "ticks.price * ticks.size"

JsonObject = dict[str, Any]
Timings = defaultdict[str, list[float]]


@contextlib.contextmanager
def record_duration(durations: list[float]) -> Iterator[None]:
    start_time = time.perf_counter()
    yield
    durations.append(time.perf_counter() - start_time)


def run_command(*arguments: object) -> str:
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, check=False)
    if result.returncode != 0:
        sys.exit(f"{result.args} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result.stdout.strip()


def check_run(run: JsonObject) -> str:
    if run["state"] != "succeeded" or run["computed_window_count"] != run["window_count"]:
        sys.exit(f"The run failed or reused windows: {run}")
    return str(run["run_id"])


class Cluster:
    """A running local cluster."""

    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.config_path = directory / "client.json"
        config = json.loads(self.config_path.read_text())
        self.address: str = config["gateways"][0].removeprefix("http://")
        self.headers = {
            "Authorization": f"Bearer {config['token']}",
            "Content-Type": "application/json",
        }

    def run_cli(self, *arguments: object) -> str:
        return run_command(self.executable, *arguments, "--config", self.config_path)

    def call_api(self, path: str, body: JsonObject | None = None) -> JsonObject:
        with contextlib.closing(http.client.HTTPConnection(self.address)) as connection:
            content = None if body is None else json.dumps(body).encode()
            connection.request("GET" if body is None else "POST", path, content, self.headers)
            response = connection.getresponse()
            reply: JsonObject = json.loads(response.read())
        if response.status >= http.HTTPStatus.BAD_REQUEST:
            sys.exit(f"{path} failed with status {response.status}: {reply}")
        return reply

    def run_flow(self, text: str, n: int, bounds: JsonObject) -> str:
        """Return the id of a run that has computed and published all its windows."""
        request = {"flow": {"text": text}, "params": {"n": n}, "wait_millis": 30_000}
        run = self.call_api("/v1/runs", request | bounds)
        while run["state"] == "running":
            run = self.call_api(f"/v1/runs/{run['run_id']}?wait_millis=30000")
        return check_run(run)


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="fenceline-") as directory:
        try:
            run_command(options.executable, "cluster", "up", "--dir", directory)
            yield Cluster(options.executable, Path(directory))
        finally:
            run_command(options.executable, "cluster", "down", "--dir", directory)


@dataclass
class FlowBenchmark:
    """One flow on one cluster. Fenceline's last output gets a numbered name in each run."""

    options: argparse.Namespace
    cluster: Cluster
    flow_name: str
    input_path: Path

    def __post_init__(self) -> None:
        # Polars reads these variables on import: threads, huge pages, no page release.
        os.environ["POLARS_MAX_THREADS"] = str(self.options.cores)
        os.environ.setdefault("POLARS_THP", "1")
        os.environ.setdefault("_RJEM_MALLOC_CONF", "dirty_decay_ms:-1,muzzy_decay_ms:-1")
        from peers.polars_peer import PolarsPeer

        self.output_directory = self.cluster.config_path.parent
        self.run_numbers = itertools.count()
        self.last_runs: dict[int, tuple[str, str]] = {}
        self.peer = PolarsPeer(self.input_path)
        self.peer.preload()

    def run_polars(self, query: Any) -> None:
        self.peer.run_query(query, True, self.output_directory / "expected.parquet")

    def create_run(self, query: Any) -> tuple[str, str, JsonObject]:
        """Return the text of a new flow, the prefix of its last output, and its range."""
        text = (COMPARISON_DIRECTORY / "flows" / f"{self.flow_name}.flow").read_text()
        head, _, tail = text.rpartition("output ")
        prefix = f"run{next(self.run_numbers)}_"
        bounds = {
            name: datetime.fromtimestamp(bar * query.bar_duration // 10**9, UTC).isoformat()
            for name, bar in [("from", query.first_bar - 1), ("to", query.last_bar)]
        }
        return f"{head}output {prefix}{tail}", prefix, bounds

    def run_fenceline(self, query: Any) -> None:
        text, prefix, bounds = self.create_run(query)
        run_id = self.cluster.run_flow(text, query.lookback, bounds)
        self.last_runs[query.lookback] = (run_id, prefix)

    def run_new_expression(self, query: Any, timings: Timings) -> None:
        """Add a condition that every record meets, so that the answer stays comparable."""
        text, prefix, bounds = self.create_run(query)
        condition = f"where = ticks.size > -{next(self.run_numbers)}"
        flow_path = self.output_directory / "new.flow"
        flow_path.write_text(text.replace(TURNOVER, f"{TURNOVER}, {condition}"))
        range_options = [f"--{name}={value}" for name, value in bounds.items()]
        with record_duration(timings[f"{self.flow_name} new expression"]):
            output = self.cluster.run_cli("run", flow_path, "--json", *range_options)
        run = json.loads(output)
        self.last_runs[query.lookback] = (check_run(run), prefix)
        start, end = (datetime.fromisoformat(run[name]) for name in ("submit_time", "finish_time"))
        timings[f"{self.flow_name} of which running"].append((end - start).total_seconds())

    def run_round(self, query: Any, other_query: Any, timings: Timings) -> None:
        with record_duration(timings[f"{self.flow_name} polars"]):
            self.run_polars(query)
        self.cluster.call_api("/v1/admin/caches/drop", {})
        with record_duration(timings[f"{self.flow_name} no cached bars"]):
            self.run_fenceline(query)
        with record_duration(timings[f"{self.flow_name} shared stage 1"]):
            self.run_fenceline(other_query)

    def check_answer(self, query: Any) -> None:
        import polars

        run_id, prefix = self.last_runs[query.lookback]
        actual_path = self.output_directory / f"{prefix}actual.parquet"
        download_path = actual_path.with_suffix(".download")
        self.cluster.run_cli(
            "results", "get", run_id, "--format=parquet", "--output", download_path
        )
        frame = polars.read_parquet(download_path)
        frame.rename(lambda name: name.removeprefix(prefix)).write_parquet(actual_path)
        self.run_polars(query)
        script_path = COMPARISON_DIRECTORY / "compare_outputs.py"
        expected_path = self.output_directory / "expected.parquet"
        print(run_command(sys.executable, script_path, expected_path, actual_path), flush=True)

    def measure_runs(self, timings: Timings) -> None:
        from peers.query import build_query

        query = build_query(self.flow_name, self.input_path, None)
        other_query = build_query(self.flow_name, self.input_path, query.lookback + 1)
        with record_duration(timings[f"{self.flow_name} cold"]):
            self.run_fenceline(query)
        os.sync()
        self.run_new_expression(query, defaultdict(list))
        for _ in range(self.options.rounds):
            self.run_new_expression(query, timings)
        self.check_answer(query)
        for _ in range(self.options.warm_ups):
            self.run_round(query, other_query, defaultdict(list))
        for _ in range(self.options.rounds):
            self.run_round(query, other_query, timings)
        self.check_answer(query)
        self.check_answer(other_query)


def prepare_input(options: argparse.Namespace, flow_name: str) -> Path:
    input_path: Path = options.data_directory / f"{flow_name}-{options.rows}.parquet"
    if not input_path.exists():
        input_path.parent.mkdir(parents=True, exist_ok=True)
        partial_path = input_path.with_suffix(".partial")
        script_path = COMPARISON_DIRECTORY / "generate_ticks.py"
        run_command(sys.executable, script_path, flow_name, partial_path, "--rows", options.rows)
        partial_path.rename(input_path)
    return input_path


def measure_flow(options: argparse.Namespace, flow_name: str, timings: Timings) -> None:
    input_path = prepare_input(options, flow_name)
    with start_cluster(options) as cluster:
        with record_duration(timings[f"import {flow_name}"]):
            cluster.run_cli("import", "ticks", input_path)
        cluster.run_cli("snapshot", "seal", "--frontier", "2025-01-01")
        FlowBenchmark(options, cluster, flow_name, input_path).measure_runs(timings)


def measure_latency(options: argparse.Namespace, timings: Timings) -> None:
    with start_cluster(options) as cluster:
        input_path = cluster.config_path.with_name("tiny.csv")
        rows = [
            f"S{key},2024-01-{day}T00:00,2024-01-{day}T00:00,{day}\n"
            for key in range(10)
            for day in range(10, 20)
        ]
        input_path.write_text("symbol,event_time,known_time,price\n" + "".join(rows))
        cluster.run_cli("import", "tiny", input_path, "--timezone", "UTC")
        cluster.run_cli("snapshot", "seal")
        for n in range(2 * TINY_RUN_COUNT):
            with record_duration(
                timings["tiny run" if n >= TINY_RUN_COUNT else "tiny run, new JVMs"]
            ):
                run_id = cluster.run_flow(TINY_FLOW, n, {})
        last_row = cluster.run_cli("results", "get", run_id).splitlines()[-1]
        if float(last_row.rpartition(",")[2]) != 19 * n:
            sys.exit(f"The tiny run with n={n} ends with the wrong row {last_row}")
        for _ in range(CLI_CALL_COUNT):
            with record_duration(timings["cli call"]):
                cluster.run_cli("runs", "show", run_id, "--json")


def print_report(timings: Timings) -> None:
    print(f"{'seconds':<26}{'median':>8}{'min':>8}{'max':>8}{'x Polars':>10}")
    for name, durations in timings.items():
        median = statistics.median(durations)
        peer_durations = timings.get(f"{name.split()[0]} polars")
        speedup = f"{statistics.median(peer_durations) / median:10.2f}" if peer_durations else ""
        print(f"{name:<26}{median:8.3f}{min(durations):8.3f}{max(durations):8.3f}{speedup}")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    cases = [*FLOW_NAMES, "latency"]
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    parser.add_argument("--rows", type=int, default=100_000_000)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=7)
    parser.add_argument("--warm-ups", type=int, default=8, help="untimed rounds")
    parser.add_argument("--executable", type=Path, default=ROOT_DIRECTORY / "bin/fenceline")
    parser.add_argument(
        "--data-directory", type=Path, default=ROOT_DIRECTORY / "target/benchmark-data"
    )
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    cores = sorted(os.sched_getaffinity(0))[: options.cores]
    options.cores = len(cores)
    os.sched_setaffinity(0, cores)
    sys.path.insert(0, str(COMPARISON_DIRECTORY))
    timings: Timings = defaultdict(list)
    for case in options.cases:
        if case in FLOW_NAMES:
            measure_flow(options, case, timings)
        else:
            measure_latency(options, timings)
    print(f"{options.rows} rows, cores {cores}")
    print_report(timings)


if __name__ == "__main__":
    main()
