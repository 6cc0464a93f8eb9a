"""The Python part of FeatureBenchmark, which starts the cluster and imports the inputs."""

import argparse
import itertools
from functools import partial
from pathlib import Path

import polars as pl

import fenceline
from python_client import measure_operation


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config_file", type=Path)
    parser.add_argument("repeat_count", type=int)
    parser.add_argument("wide_run_id")
    parser.add_argument("flow_files", type=Path, nargs="+")
    parser.add_argument("--evicted", required=True, help="A run id for each repeat.")
    options = parser.parse_args()
    client = fenceline.connect(options.config_file)
    measure = partial(measure_operation, options.repeat_count)

    values = itertools.count(-1, -1)

    def run_flow(file: Path) -> fenceline.Run:
        return client.run_flow(file, params={"n": next(values)}, show_progress=False)

    for file in options.flow_files:
        measure(
            file.stem,
            partial(run_flow, file),
            lambda run: run.status.computed_window_count == run.status.window_count,
        )

    run = client.get_run(options.wide_run_id)
    rows = run.to_polars()
    measure("all columns", run.to_polars, rows.equals)
    column = rows.select("window_end", "as_of", "key", "o7")
    measure("one column", run.select_rows(columns=["o7"]).to_polars, column.equals)
    newest = rows.filter(pl.col("window_end") == pl.col("window_end").max())
    measure("newest window", run.select_rows(latest_window_count=1).to_polars, newest.equals)
    measure("parquet url", run.create_parquet_url, bool)
    measure(
        "parquet column",
        lambda: pl.scan_parquet(run.create_parquet_url()).select("o7").collect(),
        rows.select("o7").equals,
    )
    evicted_ids = iter(options.evicted.split(","))
    measure(
        "evicted read",
        lambda: client.get_run(next(evicted_ids)).to_polars(),
        lambda frame: frame.height > 0,
    )


if __name__ == "__main__":
    main()
