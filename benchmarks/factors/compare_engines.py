"""Compare the CPU time and the values of daily factors in Fenceline, Polars and DuckDB.

The engines alternate. Fenceline's figure is the CPU time of all nodes of a new cluster, until
0.3 s after publication with 3 copies. The peers store nothing. Each run has a new value of the
parameter `scale`, so it shares cached bars with earlier runs, but no column and no window.
"""

import argparse
import itertools
import os
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from dataframe_engines import ENGINES, build_frame

# isort: split
import numpy as np
import polars as pl

import fenceline
from daily_prices import BAR_ENDS, WINDOW_COUNT, convert_to_table, generate_prices
from formulas import BINARY_OPERATORS, PRICE_COLUMNS, WORKLOADS, Node, Outputs

LAUNCHER = Path(__file__).resolve().parents[2] / "bin/fenceline"
CALL_TEMPLATES = {
    **{symbol: f"({{}} {symbol} {{}})" for symbol in BINARY_OPERATORS},
    "sector_demean": "cs_demean({0}, by = last(prices.sector))",
    "ts_slope": "ts_beta({0}, bar_index(), {1})",
    "ts_r_squared": "(ts_corr({0}, bar_index(), {1}) * ts_corr({0}, bar_index(), {1}))",
}
TOLERANCE = 1e-6
# Rounding breaks the ties in a rank of covariances differently in each engine. With a few hundred
# instruments, ties are too common for this limit.
MIN_AGREEMENT = 0.995
SCALES = (1 + index / 2**20 for index in itertools.count(1))


def format_expression(node: Node | float) -> str:
    if not isinstance(node, Node):
        return repr(node)
    texts = [format_expression(argument) for argument in node.arguments]
    if node.name in CALL_TEMPLATES:
        return CALL_TEMPLATES[node.name].format(*texts)
    return f"{node.name}({', '.join(texts)})" if texts else node.name


def format_flow(outputs: Outputs) -> str:
    return "\n".join(
        [
            "flow factors\ninput prices\nbar 1d\ndelay 0s\nparam scale = 1",
            *(f"let {name} = last(prices.{name}) * scale" for name in PRICE_COLUMNS),
            *(f"output {name} = {format_expression(node)}" for name, node in outputs.items()),
        ]
    )


def read_cluster_cpu_seconds(cluster_directory: str) -> float:
    tick_count = 0
    for process_directory in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if cluster_directory.encode() in (process_directory / "cmdline").read_bytes():
                fields = (process_directory / "stat").read_text().rsplit(")", 1)[1].split()
                tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def publish_flow(client: fenceline.Client, outputs: Outputs, scale: float) -> fenceline.Run:
    run = client.run_flow(
        format_flow(outputs),
        params={"scale": scale},
        start=f"{BAR_ENDS[-1 - WINDOW_COUNT]}Z",
        end=f"{BAR_ENDS[-1]}Z",
        show_progress=False,
    )
    if run.status.computed_window_count != WINDOW_COUNT:
        sys.exit(f"Expected {WINDOW_COUNT} computed windows: {run.status}")
    return run


def measure_agreement(published: pl.DataFrame, peer: pl.DataFrame, outputs: Outputs) -> float:
    """Return the fraction of cells that agree, relative to the greater of 1 and the value."""
    actual = published.sort("window_end", pl.col("key").cast(str)).select(*outputs).to_numpy()
    expected = peer.sort("day", "key").select(*outputs).to_numpy()
    errors = np.abs(actual - expected) / np.maximum(1, np.abs(expected))
    return float(np.mean((errors <= TOLERANCE) | ~(np.isfinite(actual) | np.isfinite(expected))))


def compare_workload(
    workload: str, frame: pl.DataFrame, cluster_directory: str, options: argparse.Namespace
) -> bool:
    """Print each engine's times, and return whether the values agree."""
    client = fenceline.connect()
    outputs = WORKLOADS[workload]
    queries = {engine: ENGINES[engine](frame, outputs) for engine in options.peers}
    published = publish_flow(client, outputs, 1).to_polars()
    agreements = {
        engine: measure_agreement(published, query(), outputs) for engine, query in queries.items()
    }
    for _ in range(options.warm_ups):
        publish_flow(client, outputs, next(SCALES))
    cpu_seconds: dict[str, list[float]] = {engine: [] for engine in ["fenceline", *queries]}
    for _ in range(options.rounds):
        start_seconds = read_cluster_cpu_seconds(cluster_directory)
        publish_flow(client, outputs, next(SCALES))
        time.sleep(0.3)
        cpu_seconds["fenceline"].append(read_cluster_cpu_seconds(cluster_directory) - start_seconds)
        for engine, query in queries.items():
            start_seconds = time.process_time()
            query()
            cpu_seconds[engine].append(time.process_time() - start_seconds)
    own_median = statistics.median(cpu_seconds["fenceline"])
    for engine, seconds in cpu_seconds.items():
        median = statistics.median(seconds)
        line = f"{workload} {engine}: {min(seconds):.2f} {median:.2f} {max(seconds):.2f} CPU-s"
        if engine in agreements:
            ratio = median / own_median
            line += f", {ratio:.2f} times Fenceline's; {agreements[engine]:.3%} agree"
        print(line, flush=True)
    return all(agreement >= MIN_AGREEMENT for agreement in agreements.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--peers", nargs="*", choices=ENGINES, default=list(ENGINES))
    parser.add_argument("--instruments", type=int, default=3000)
    parser.add_argument("--warm-ups", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    prices = generate_prices(options.instruments)
    with tempfile.TemporaryDirectory(prefix="factors-") as directory:
        os.environ["FENCELINE_CONFIG"] = f"{directory}/client.json"
        subprocess.run([LAUNCHER, "cluster", "up", "--dir", directory, "--workers=1"], check=True)
        try:
            client = fenceline.connect()
            client.import_frame("prices", convert_to_table(prices))
            client.seal_snapshot("prices")
            frame = build_frame(prices)
            print("Minimum, median and maximum:")
            results = [
                compare_workload(name, frame, directory, options) for name in options.workloads
            ]
        finally:
            subprocess.run([LAUNCHER, "cluster", "down", "--dir", directory], check=True)
    if not all(results):
        sys.exit(f"Fewer than {MIN_AGREEMENT:.1%} of a workload's values agree")


if __name__ == "__main__":
    main()
