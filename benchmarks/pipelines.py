"""Times previews against publishing, and the lag that each level of a live chain adds.

Usage: bin/python benchmarks/pipelines.py, with FENCELINE_CONFIG naming a new cluster.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import numpy as np
import polars as pl

import fenceline

KEY_COUNT = 2_000
DAY_COUNT = 700
TRIAL_COUNT = 8
LIVE_WINDOW_COUNT = 100
SCHEDULE = "calendar XNYS\nbar 1d\n"
SIGNAL = "cs_rank(ts_mean(last(closes.price), 20) * n)"


def import_closes(client: fenceline.Client) -> None:
    days = np.datetime64("2022-01-01T15:00", "us") + np.arange(DAY_COUNT) * np.timedelta64(1, "D")
    times = pl.Series(np.repeat(days, KEY_COUNT)).dt.replace_time_zone("UTC")
    symbols = [f"S{key}" for key in range(KEY_COUNT)] * DAY_COUNT
    prices = np.random.default_rng(1).uniform(10, 20, len(symbols))
    client.import_frame(
        "closes",
        pl.DataFrame(
            {"symbol": symbols, "event_time": times, "known_time": times, "price": prices}
        ),
    )
    client.seal_snapshot("closes")


def measure_previews(client: fenceline.Client) -> None:
    """Alternate the two, each with a new flow id, and check a chain against one flow."""
    flow = f"flow signal\ninput closes\n{SCHEDULE}param n = 1\noutput x = {SIGNAL}"
    seconds: dict[bool, list[float]] = {False: [], True: []}
    for trial in range(2 * TRIAL_COUNT + 2):
        is_preview = trial % 2 == 1
        start = time.perf_counter()
        client.run_flow(
            flow, params={"n": trial + 1}, preview=is_preview, show_progress=False
        ).to_arrow()
        seconds[is_preview].append(time.perf_counter() - start)
    for is_preview, values in seconds.items():
        name = "preview" if is_preview else "publish and download"
        print(f"{name}: median {np.median(values[1:]):.3f} s, worst {max(values[1:]):.3f} s")

    chained = f'input "signal@1" as s\n{SCHEDULE}output y = ts_sum(latest(s.x, 9d), 5)'
    whole = f"input closes\n{SCHEDULE}param n = 1\noutput y = ts_sum({SIGNAL}, 5)"
    hashes = [client.run_flow(each, show_progress=False).get_hashes() for each in (chained, whole)]
    assert hashes[0] == hashes[1]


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
    import_closes(client)
    measure_previews(client)
    measure_chain(client)


if __name__ == "__main__":
    main()
