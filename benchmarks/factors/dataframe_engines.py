"""Evaluates the formulas in Polars and DuckDB, on one thread over preloaded data.

Polars gets the advantage of dense data sorted by key: its rolling operators run over the whole
column without partitions, and the warm-up days, which read the previous key's rows, are dropped.
"""

import os
from collections.abc import Callable
from typing import Any

os.environ["POLARS_MAX_THREADS"] = "1"
os.environ.setdefault("POLARS_THP", "1")
os.environ.setdefault("_RJEM_MALLOC_CONF", "dirty_decay_ms:-1,muzzy_decay_ms:-1")

import duckdb
import numpy as np
import polars as pl

from daily_prices import SECTOR_COUNT, WARM_UP_DAY_COUNT, Prices
from formulas import BINARY_OPERATORS, Node, Outputs

Operators = dict[str, Callable[..., Any]]
Query = Callable[[], pl.DataFrame]

POLARS_OPERATORS: Operators = {
    **BINARY_OPERATORS,
    "lag": pl.Expr.shift,
    "log": pl.Expr.log,
    "sign": pl.Expr.sign,
    "abs": pl.Expr.abs,
    "greatest": lambda x, bound: x.clip(lower_bound=bound),
    "cs_rank": lambda x: (x.rank() / x.count()).over("day"),
    "sector_demean": lambda x: x - x.mean().over("day_and_sector"),
    "ts_sum": pl.Expr.rolling_sum,
    "ts_mean": pl.Expr.rolling_mean,
    "ts_std": pl.Expr.rolling_std,
    "ts_min": pl.Expr.rolling_min,
    "ts_max": pl.Expr.rolling_max,
    "ts_rank": lambda x, n: x.rolling_rank(n) / n,
    "ts_cov": lambda x, y, n: pl.rolling_cov(x, y, window_size=n),
    "ts_corr": lambda x, y, n: pl.rolling_corr(x, y, window_size=n),
    "ts_slope": lambda x, n: (
        pl.rolling_cov(x, pl.col("bar_index"), window_size=n) / (n * (n + 1) / 12)
    ),
    "ts_r_squared": lambda x, n: pl.rolling_corr(x, pl.col("bar_index"), window_size=n) ** 2,
}


def format_frame(n: int) -> str:
    return f"OVER (PARTITION BY key ORDER BY day ROWS {n - 1} PRECEDING)"


def format_lag(x: str, n: int) -> str:
    return f"lag({x}, {n}) OVER (PARTITION BY key ORDER BY day)"


SQL_OPERATORS: Operators = {
    **{symbol: f"({{}} {symbol} {{}})".format for symbol in BINARY_OPERATORS},
    "lag": format_lag,
    "log": "ln({})".format,
    "sign": "sign({})".format,
    "abs": "abs({})".format,
    "greatest": "greatest({}, {})".format,
    "cs_rank": lambda x: (
        f"(rank() OVER (PARTITION BY day ORDER BY {x})"
        f" + count(*) OVER (PARTITION BY day ORDER BY {x}))"
        f" / 2 / nullif(count({x}) OVER (PARTITION BY day), 0)"
    ),
    "sector_demean": lambda x: f"{x} - avg({x}) OVER (PARTITION BY day_and_sector)",
    "ts_sum": lambda x, n: f"sum({x}) {format_frame(n)}",
    "ts_mean": lambda x, n: f"avg({x}) {format_frame(n)}",
    "ts_min": lambda x, n: f"min({x}) {format_frame(n)}",
    "ts_max": lambda x, n: f"max({x}) {format_frame(n)}",
    "ts_slope": lambda x, n: f"regr_slope({x}, day) {format_frame(n)}",
    "ts_r_squared": lambda x, n: f"regr_r2({x}, day) {format_frame(n)}",
    "ts_std": lambda x, n: f"stddev_samp({x}) {format_frame(n)}",
    "ts_cov": lambda x, y, n: f"covar_samp({x}, {y}) {format_frame(n)}",
    "ts_corr": lambda x, y, n: f"corr({x}, {y}) {format_frame(n)}",
    "ts_rank": lambda x, n: (
        f"({(n + 1) / 2} + ("
        + " + ".join(f"sign({x} - {format_lag(x, age)})::INT" for age in range(1, n))
        + f") / 2) / {n}"
    ),
}


def plan_stages(
    outputs: Outputs, operators: Operators, reference_column: Callable[[str], Any]
) -> tuple[list[dict[str, Any]], dict[str, Any]]:
    """Return the stages of named expressions, each node once, and the outputs' expressions.

    A window operator and its arguments become columns, since neither engine nests windows well.
    """
    stages: dict[int, dict[str, Any]] = {}
    columns: dict[Node, tuple[Any, int]] = {}

    def translate_node(node: Node | float, needs_column: bool = False) -> tuple[Any, int]:
        if not isinstance(node, Node):
            return node, 0
        if not node.arguments:
            return reference_column(node.name), 0
        if node not in columns:
            is_window = node.name.startswith(("ts_", "cs_", "sector_", "lag"))
            operands = [translate_node(argument, is_window) for argument in node.arguments]
            expression = operators[node.name](*(operand for operand, _ in operands))
            depth = max(depth for _, depth in operands)
            if not is_window and not needs_column:
                return expression, depth
            name = f"t{len(columns)}"
            stages.setdefault(depth, {})[name] = expression
            columns[node] = reference_column(name), depth + 1
        return columns[node]

    results = {name: translate_node(node)[0] for name, node in outputs.items()}
    return [stages[depth] for depth in sorted(stages)], results


def build_frame(prices: Prices) -> pl.DataFrame:
    day_count, key_count = prices["close"].shape
    frame = pl.DataFrame(
        {
            "key": np.repeat(np.arange(key_count, dtype=np.int32), day_count),
            "day": np.tile(np.arange(day_count, dtype=np.int32), key_count),
            **{name: array.T.ravel() for name, array in prices.items()},
        }
    )
    return frame.with_columns(
        bar_index=pl.col("day").cast(pl.Float64),
        day_and_sector=pl.col("day") * SECTOR_COUNT + pl.col("sector").cast(pl.Int32),
    )


def prepare_polars(frame: pl.DataFrame, outputs: Outputs) -> Query:
    stages, results = plan_stages(outputs, POLARS_OPERATORS, pl.col)
    query = frame.lazy()
    for stage in stages:
        query = query.with_columns(**stage)
    return query.select("key", "day", **results).filter(pl.col("day") >= WARM_UP_DAY_COUNT).collect


def format_select_list(expressions: dict[str, str]) -> str:
    return ", ".join(f"{text} AS {name}" for name, text in expressions.items())


def prepare_duckdb(frame: pl.DataFrame, outputs: Outputs) -> Query:
    connection = duckdb.connect(config={"threads": 1})
    connection.register("frame", frame.to_arrow())
    connection.execute("CREATE TABLE prices AS FROM frame")
    stages, results = plan_stages(outputs, SQL_OPERATORS, '"{}"'.format)
    source = "prices"
    for stage in stages:
        source = f"(SELECT *, {format_select_list(stage)} FROM {source})"
    select_list = format_select_list(results)
    query = f"SELECT key, day, {select_list} FROM {source} WHERE day >= {WARM_UP_DAY_COUNT}"
    return lambda: connection.execute(query).pl()


ENGINES = {"polars": prepare_polars, "duckdb": prepare_duckdb}
