"""Compares the ways in which a real cluster evaluates a flow. See docs/history-check.md."""

import itertools
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import Any

from history_check.cluster import LocalCluster
from history_check.float_flows import FloatFlow
from history_check.market import Market, add_calendar, format_minute
from history_check.record import SECOND, Api, History, format_time, parse_time
from history_check.types import JsonObject

CLUSTER_OPTIONS = (
    "--coordinators 1 --stores 1 --gateways 1 --gate-shards 1 "
    "--workers 2 --worker-heap 1500 --slots 4"
)
FLOWS_PER_MARKET = 24
RUN_TIMEOUT_SECONDS = 30


class RunFailure(Exception):
    pass


def execute_runs(api: Api, request: JsonObject, grid: list[int] | None = None) -> list[JsonObject]:
    """Returns the ended runs. Cancels those that exceed RUN_TIMEOUT_SECONDS, and then raises."""
    request = request | {"idempotency_key": uuid.uuid4().hex}
    path, body = ("sweeps", {"run": request, "grid": {"n": grid}}) if grid else ("runs", request)
    response = api.fetch_json(path, body, timeout=60)
    deadline, runs = time.monotonic() + RUN_TIMEOUT_SECONDS, []
    for run in response.get("runs") or [response]:
        while run["state"] == "running":
            if time.monotonic() > deadline:
                api.send_request(f"runs/{run['run_id']}/cancel", {}, ["INVALID_STATE"])
            run = api.fetch_json(f"runs/{run['run_id']}", wait_millis=2000)
        if run["state"] == "failed":
            raise RunFailure(f"{run['error']} in {request | {'flow': None}}")
        runs.append(run)
    if any(run["state"] == "cancelled" for run in runs):
        raise TimeoutError
    return runs


def compare_evaluations(api: Api, market: Market, seed: int, directory: Path) -> list[str]:
    """Returns the outcomes to count. A recomputed window that differs fails its run."""
    generator = Random(seed)
    grid = generator.sample(range(3, 90), 6) if generator.random() < 0.3 else None
    flow = FloatFlow(generator, market, bool(grid))
    start = generator.randrange(market.minute_count * 4 // 5)
    # The range of a flow with a calendar then has at least one window.
    length = max(flow.window_minutes + 500, flow.window_minutes * generator.choice([10, 60, 400]))
    end = min(start + length, market.minute_count + 500)
    request: dict[str, Any] = {
        "flow": {"text": flow.text},
        "from": format_minute(start),
        "to": format_minute(end),
    }
    try:
        run = generator.choice(execute_runs(api, request, grid))
        request["params"] = run["params"]
        hashes = api.send_request(f"results/{run['run_id']}/hashes", timeout=60).get_text()
        ends = [parse_time(line.split()[0]) for line in hashes.splitlines()]
        for window_end in sorted({ends[-1], *generator.choices(ends, k=2)}):
            bounds = {"from": format_time(window_end - SECOND), "to": format_time(window_end)}
            execute_runs(api, request | bounds | {"recompute": True})
        modes: list[JsonObject] = [{"mode": "replay"}, {"recompute": True}]
        execute_runs(api, request | generator.choice(modes))
    except TimeoutError:
        return ["timeouts"]
    except RunFailure as failure:
        (file := directory / f"{seed}.flow").write_text(flow.text)
        print(f"VIOLATION [B6 G13 G20] {file}: {failure}", flush=True)
        return ["violations"]
    return ["flows", f"executor {run['executor']}"] + ["shared"] * bool(run["shared_columns"])


def count_differences(directory: Path, seed: int, seconds: int) -> int:
    history = History(directory / "history.jsonl")
    cluster = LocalCluster(directory / "cluster", history)
    counts: Counter[str] = Counter()
    try:
        cluster.create_cluster([*CLUSTER_OPTIONS.split()], has_clock_faults=False)
        add_calendar(api := Api(cluster.config_file, history))
        deadline = time.monotonic() + seconds

        def compare_flow(market: Market, flow_seed: int) -> list[str]:
            is_due = time.monotonic() < deadline
            return compare_evaluations(api, market, flow_seed, directory) if is_due else []

        for market_seed in itertools.count(seed * 100):
            if time.monotonic() > deadline:
                break
            (market := Market(market_seed)).import_datasets(api)
            seeds = range(market_seed * 100, market_seed * 100 + FLOWS_PER_MARKET)
            with ThreadPoolExecutor(2) as executor:
                for outcomes in executor.map(compare_flow, itertools.repeat(market), seeds):
                    counts.update(outcomes)
    finally:
        cluster.kill_nodes(list(cluster.processes))
    print("counts:", dict(sorted(counts.items())))
    return counts["violations"]
