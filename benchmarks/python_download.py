"""Time the download of a run's results into Arrow, Polars and pandas, and check the values."""

import argparse
import statistics
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

import fenceline
from main_job import ROOT_DIRECTORY, record_duration, start_cluster

KEY_COUNT = 8_000
OUTPUT_COUNT = 4
FLOW = "flow download\ninput prices\nbar 1m\n" + "".join(
    f"output x{index} = last(prices.price) + {index}\n" for index in range(OUTPUT_COUNT)
)


def generate_prices(window_count: int) -> pa.Table:
    minutes = np.arange(1, window_count + 1).repeat(KEY_COUNT)
    times = pa.array(1_704_067_200 + 60 * minutes, pa.timestamp("s", "UTC"))
    return pa.table(
        {
            "symbol": np.tile([f"S{key:04d}" for key in range(KEY_COUNT)], window_count),
            "event_time": times,
            "known_time": times,
            "price": np.random.default_rng().random(len(times)),
        }
    )


def measure_conversion(run: fenceline.Run, method_name: str, prices: Any, round_count: int) -> None:
    megabytes = run.to_arrow().nbytes / 1e6
    durations: list[float] = []
    for _ in range(round_count):
        with record_duration(durations):
            frame = getattr(run, method_name)()
        for index in range(OUTPUT_COUNT):
            np.testing.assert_array_equal(frame[f"x{index}"].to_numpy(), prices + index)
        del frame
    rates = [megabytes / duration for duration in durations]
    print(
        f"{method_name:<10}{megabytes:.0f} MB at {statistics.median(rates):.0f} MB/s"
        f" ({min(rates):.0f} to {max(rates):.0f})"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--windows", type=int, default=500)
    parser.add_argument("--rounds", type=int, default=7)
    parser.add_argument("--executable", type=Path, default=ROOT_DIRECTORY / "bin/fenceline")
    options = parser.parse_args()
    table = generate_prices(options.windows)
    with start_cluster(options) as cluster:
        client = fenceline.connect(cluster.config_path)
        client.import_frame("prices", table)
        client.seal_snapshot("prices")
        run = client.run_flow(FLOW, show_progress=False)
        for method_name in ("to_arrow", "to_polars", "to_pandas"):
            measure_conversion(run, method_name, table["price"].to_numpy(), options.rounds)


if __name__ == "__main__":
    main()
