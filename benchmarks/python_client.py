"""The Python part of ApiBenchmark, which starts the cluster and imports the input as `prices`."""

import argparse
import itertools
import statistics
import time
import uuid
from collections.abc import Callable
from functools import cached_property, partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from pyarrow import csv

import fenceline


def measure_operation(
    repeat_count: int, name: str, operation: Callable[[], Any], is_correct: Callable[[Any], bool]
) -> None:
    millis = []
    for _ in range(repeat_count):
        start_time = time.perf_counter()
        result = operation()
        millis.append(1_000 * (time.perf_counter() - start_time))
        if not is_correct(result):
            raise SystemExit(f"{name} through Python gave a wrong result")
    median = statistics.median(millis)
    print(f"{name:<16}  python {median:.0f} ms ({min(millis):.0f} to {max(millis):.0f})")


class ClientBenchmark:
    """Times each operation, and then compares its result with the input."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.client = fenceline.connect(options.config_file)
        self.measure_operation = partial(measure_operation, options.repeat_count)
        self.input_table = csv.read_csv(options.csv_file)

    def measure_all(self) -> None:
        client, rows = self.client, self.input_table
        run = self.run_flow(0)
        values = itertools.count(-1, -1)
        self.measure_operation(
            "run",
            lambda: self.run_flow(next(values)),
            lambda result: result.status.computed_window_count == run.status.window_count,
        )
        for name in ("arrow", "polars", "pandas"):
            self.measure_operation(f"results {name}", getattr(run, f"to_{name}"), self.has_prices)
        self.measure_operation(
            "export arrow",
            client.export_dataset("prices").to_arrow,
            lambda table: table.select(rows.column_names).equals(rows),
        )
        self.measure_operation(
            "subscribe",
            lambda: pa.concat_tables(window.to_arrow() for window in run.subscribe_results()),
            self.has_prices,
        )
        self.measure_operation("list runs", client.list_runs, bool)
        self.measure_operation("import", self.import_file, self.has_all_rows)
        self.measure_operation("feed", self.send_feed, self.has_all_rows)

    def run_flow(self, n: int) -> fenceline.Run:
        return self.client.run_flow(self.options.flow_file, params={"n": n}, show_progress=False)

    def import_file(self) -> str:
        dataset = uuid.uuid4().hex
        self.client.import_files(dataset, self.options.csv_file)
        return dataset

    def send_feed(self) -> str:
        dataset = uuid.uuid4().hex
        with self.client.open_producer(dataset, "benchmark") as producer:
            producer.append_frame(csv.read_csv(self.options.csv_file))
        return dataset

    def has_all_rows(self, dataset: str) -> bool:
        row_counts = {each["name"]: each["row_count"] for each in self.client.list_datasets()}
        return bool(row_counts[dataset] == self.input_table.num_rows)

    @cached_property
    def prices_in_result_order(self) -> Any:
        minutes = self.input_table["event_time"].to_numpy().astype("datetime64[m]").astype(int)
        table = self.input_table.append_column("minute", [minutes])
        return table.sort_by([("minute", "ascending"), ("symbol", "ascending")])["price"].to_numpy()

    def has_prices(self, frame: Any) -> bool:
        return np.array_equal(frame["inverse"].to_numpy(), 1 / self.prices_in_result_order)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("config_file", "csv_file", "flow_file"):
        parser.add_argument(name, type=Path)
    parser.add_argument("repeat_count", type=int)
    ClientBenchmark(parser.parse_args()).measure_all()


if __name__ == "__main__":
    main()
