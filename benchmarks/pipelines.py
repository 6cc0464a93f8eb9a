"""Times previews, states, the next day's run of a state flow, and each level of a live chain.

Usage: bin/python benchmarks/pipelines.py [previews|states|chain]..., with FENCELINE_CONFIG naming a
new cluster.
"""

import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import numpy as np
import polars as pl

import fenceline

KEY_COUNT = 2_000
DAY_COUNT = 1_827
FIRST_DAY = np.datetime64("2019-01-01T15:00", "us")
TRIAL_COUNT = 15
STATE_COUNT = 20
LIVE_WINDOW_COUNT = 100
SCHEDULE = "calendar XNYS\nbar 1d\n"
SIGNAL = "cs_rank(ts_mean(last(closes.price), 20) * n)"


def import_closes(client: fenceline.Client, first_day: int, day_count: int) -> None:
    days = FIRST_DAY + (first_day + np.arange(day_count)) * np.timedelta64(1, "D")
    times = pl.Series(np.repeat(days, KEY_COUNT)).dt.replace_time_zone("UTC")
    symbols = [f"S{key}" for key in range(KEY_COUNT)] * day_count
    prices = np.random.default_rng(first_day).uniform(10, 20, len(symbols))
    client.import_frame(
        "closes",
        pl.DataFrame(
            {"symbol": symbols, "event_time": times, "known_time": times, "price": prices}
        ),
    )
    client.seal_snapshot("closes", frontier=f"{days[-1] + np.timedelta64(9, 'h')}Z")


def print_times(name: str, seconds: list[float]) -> None:
    print(f"{name}: median {np.median(seconds):.3f} s, worst {max(seconds):.3f} s")


def measure_previews(client: fenceline.Client) -> None:
    """Alternate the two, each with a new flow id, and check a chain against one flow."""
    flow = f"flow signal\ninput closes\n{SCHEDULE}param n = 1\noutput x = {SIGNAL}"
    factors = itertools.count(1)
    for start_date in ("2023-12-01", "2022-01-01", "2019-01-01"):
        seconds: dict[bool, list[float]] = {False: [], True: []}
        for is_preview in [False, True] * (TRIAL_COUNT + 1):
            start = time.perf_counter()
            client.run_flow(
                flow,
                params={"n": next(factors)},
                start=start_date,
                preview=is_preview,
                show_progress=False,
            ).to_arrow()
            seconds[is_preview].append(time.perf_counter() - start)
        print_times(f"publish and download from {start_date}", seconds[False][1:])
        print_times(f"preview from {start_date}", seconds[True][1:])

    chained = f'input "signal@1" as s\n{SCHEDULE}output y = ts_sum(latest(s.x, 9d), 5)'
    whole = f"input closes\n{SCHEDULE}param n = 1\noutput y = ts_sum({SIGNAL}, 5)"
    hashes = [client.run_flow(each, show_progress=False).get_hashes() for each in (chained, whole)]
    assert hashes[0] == hashes[1]


def build_sum_flow(statement: str, factor: int) -> str:
    """Return a flow whose output sums the terms that `statement` defines for each {i}."""
    terms = " + ".join(f"s{index}" for index in range(STATE_COUNT))
    return "\n".join(
        [
            f"input closes\n{SCHEDULE}let x = last(closes.price) * {factor}",
            "start 2019-01-02" if statement.startswith("state") else "",
            *(statement.format(i=index) for index in range(STATE_COUNT)),
            f"output y = {terms}",
        ]
    )


def measure_states(client: fenceline.Client) -> None:
    """Compare the workers' evaluation times, and then add one day after another."""
    statements = {
        "ts_mean": "let s{i} = ts_mean(x + {i}, 20)",
        "state": "state s{i} = coalesce(prior(s{i}), 0) + (x + {i})",
        "state with a hidden state": "state s{i} = coalesce(prior(s{i}), 0) + coalesce(x + {i}, 0)",
    }
    seconds: dict[str, list[float]] = {name: [] for name in statements}
    for trial in range(TRIAL_COUNT + 1):
        for name, statement in statements.items():
            run = client.run_flow(build_sum_flow(statement, trial + 2), show_progress=False)
            assert run.status.task_times is not None
            seconds[name].append(run.status.task_times["evaluation_millis"] / 1_000)
    for name, values in seconds.items():
        print_times(f"evaluation of {STATE_COUNT} x {name}", values[1:])

    flow = build_sum_flow(statements["state"], 1)
    client.run_flow(flow, show_progress=False)
    next_day_seconds = []
    for day in range(DAY_COUNT, DAY_COUNT + 2 * TRIAL_COUNT):
        import_closes(client, day, 1)
        start = time.perf_counter()
        run = client.run_flow(flow, show_progress=False)
        if run.status.computed_window_count == 1:
            next_day_seconds.append(time.perf_counter() - start)
    print_times("the next day's run of the state flow", next_day_seconds)


def measure_lag_millis(run: fenceline.Run) -> list[float]:
    windows = run.subscribe_results(after=datetime.now(UTC))
    return [
        1_000 * (time.time() - window.as_of.timestamp())
        for window in itertools.islice(windows, LIVE_WINDOW_COUNT)
    ]


def measure_chain(client: fenceline.Client) -> None:
    client.open_dataset("closes")
    flows = ["flow level1\ninput closes\nbar 500ms\noutput x = latest(closes.price, 36500d)"]
    for level in (2, 3, 4):
        flows.append(
            f'flow level{level}\ninput "level{level - 1}@1" as up\nbar 500ms\n'
            "output x = cs_rank(last(up.x))"
        )
    runs = [client.start_live(flow) for flow in flows]
    time.sleep(20)
    with ThreadPoolExecutor(len(runs)) as pool:
        for level, lags in enumerate(pool.map(measure_lag_millis, runs), 1):
            print(f"level {level}: lag median {np.median(lags):.0f} ms, worst {max(lags):.0f} ms")
    for run in reversed(runs):
        run.stop()


def main() -> None:
    client = fenceline.connect()
    import_closes(client, 0, DAY_COUNT)
    parts = {"previews": measure_previews, "states": measure_states, "chain": measure_chain}
    for name in sys.argv[1:] or parts:
        parts[name](client)


if __name__ == "__main__":
    main()
