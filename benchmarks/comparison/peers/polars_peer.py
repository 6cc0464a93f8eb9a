"""Polars implementation. The package docstring describes the algorithm.

A `cell` is the row index in the dense (key, bar) grid: key * bar_count + bar. Bar and window
indices are relative
to query.first_bar.
"""

import os
from pathlib import Path
from typing import Any, cast

import polars as pl
from polars import col

from .query import MAX_TIE_COUNT, MIN_COUNTS, OUTPUT_NAMES, UNBOUNDED_WINDOW, ZERO_SQUARE_SUM, Query

VERSION_COLUMNS = ["symbol", "event_time", "known_time", "price", "size", "tie_rank"]
SLICE_ROW_COUNT = 500_000
SLICE_MARGIN_NS = 100_000_000


def get_bar_count(query: Query) -> int:
    return query.last_bar - query.first_bar + 1


def build_bar_index(column: str, query: Query) -> pl.Expr:
    return (col(column) - ((query.first_bar - 1) * query.bar_duration + 1)) // query.bar_duration


def build_window_index(column: str, query: Query) -> pl.Expr:
    """Return the first window at or after both the time in column and the record's bar, at most
    bar_count.
    """
    return pl.max_horizontal(build_bar_index(column, query).clip(None, get_bar_count(query)), "bar")


def build_return(flow: str, previous_close: pl.Expr) -> pl.Expr:
    ratio = col("close") / previous_close
    return ratio.log() if flow == "intraday" else ratio - 1


def build_nonlinear_terms(flow: str) -> dict[str, pl.Expr]:
    """Return the non-null per-bar terms of the rolling sums that are not additive over partial
    bars.
    """
    terms = {
        "ret_count": col("ret").is_not_null(),
        "ret_sum": col("ret"),
        "ret_square_sum": col("ret") * col("ret"),
    }
    if flow == "daily":
        terms |= {
            "illiquidity_sum": col("ret").abs() / col("turnover"),
            "range_count": col("high").is_not_null(),
            "range_sum": (col("high") / col("low")).log(),
        }
    return {name: expression.cast(pl.Float64).fill_null(0) for name, expression in terms.items()}


def flag_duplicates(ticks: pl.DataFrame, duplicate_times: pl.Series) -> pl.LazyFrame:
    """Flag a superset of the rows whose event_time is in the sorted duplicate_times.

    Rows before min_time are flagged unconditionally, which keeps the is_in hash set within the CPU
    cache.
    """
    min_time = ticks["known_time"][0] - SLICE_MARGIN_NS
    start, end = duplicate_times.search_sorted([min_time, cast(int, ticks["event_time"].max()) + 1])
    is_duplicate = (col("event_time") < min_time) | col("event_time").is_in(
        duplicate_times[start:end].implode()
    )
    return ticks.lazy().with_columns(is_duplicate=is_duplicate)


def resolve_versions(input_path: Path) -> tuple[pl.LazyFrame, pl.LazyFrame]:
    """Return the final and the superseded versions of input_path, without cancellations."""
    ticks = pl.read_parquet(input_path).with_columns(col("event_time", "known_time").cast(pl.Int64))
    sorted_times = ticks["event_time"].sort()
    duplicate_times = sorted_times[1:].filter(sorted_times[1:] == sorted_times[:-1])
    slices = [
        flag_duplicates(frame, duplicate_times) for frame in ticks.iter_slices(SLICE_ROW_COUNT)
    ]
    flagged = pl.concat(pl.collect_all(slices)).lazy()

    identity = ["event_time", "symbol", "record_id"]
    has_successor = pl.all_horizontal(col(name) == col(name).shift(-1) for name in identity)
    starts_tie = pl.any_horizontal(
        col(name).ne_missing(col(name).shift()) for name in ["event_time", "symbol"]
    )
    resolved = (
        flagged.filter("is_duplicate")
        .collect(engine="streaming")
        .sort(*identity, "known_time", maintain_order=True)
        .with_row_index()
        .with_columns(
            superseded_time=pl.when(has_successor).then(col("known_time").shift(-1)),
            tie_rank=(col("index") - pl.when(starts_tie).then("index").forward_fill()).cast(
                pl.UInt16
            ),
        )
        .lazy()
        .filter(~col("deleted"))
    )
    unique = flagged.filter(~col("is_duplicate") & ~col("deleted")).with_columns(
        tie_rank=pl.lit(0, pl.UInt16)
    )
    latest = resolved.filter(col("superseded_time").is_null())
    final = pl.concat([unique.select(VERSION_COLUMNS), latest.select(VERSION_COLUMNS)])
    return final, resolved.drop_nulls("superseded_time").select(*VERSION_COLUMNS, "superseded_time")


def aggregate_bars(
    versions: pl.LazyFrame, query: Query, windows: dict[str, pl.Expr], is_sorted: bool
) -> pl.LazyFrame:
    """Group versions by symbol, bar and the expressions in windows."""
    versions = versions.with_columns(
        bar=build_bar_index("event_time", query), turnover=col("price") * col("size")
    )
    bar_offset = (
        col("event_time") - (col("bar").cast(pl.Int64) + query.first_bar) * query.bar_duration
    )
    sequence = (bar_offset * MAX_TIE_COUNT + col("tie_rank")).alias("sequence")
    aggregates = [col("turnover").sum()]
    if query.flow == "intraday":
        aggregates += [col("size").sum().alias("volume")]
    else:
        aggregates += [col("price").max().alias("high"), col("price").min().alias("low")]
    # One packed integer hashes faster than a multi-column group key.
    radix = get_bar_count(query) + 1
    digits = {"bar": col("bar")} | windows
    packed_key = col("bar")
    for position, digit in enumerate(windows.values(), start=1):
        packed_key += digit * radix**position
    unpacked = {
        name: col("packed_key") // radix**position % radix for position, name in enumerate(digits)
    }
    if not is_sorted:
        groups = versions.with_columns(sequence).group_by("symbol", packed_key=packed_key)
        bars = groups.agg(*aggregates, col("sequence").max(), close=col("price").max_by("sequence"))
        return bars.with_columns(**unpacked).drop("packed_key")
    packed_key += col("symbol").to_physical().cast(pl.Int64) * radix ** len(digits)
    groups = versions.group_by(packed_key=packed_key)
    bars = groups.agg(*aggregates, col("symbol", "sequence").last(), close=col("price").last())
    return bars.with_columns(**unpacked).drop("packed_key")


def aggregate_partials(
    final: pl.LazyFrame, superseded: pl.LazyFrame, query: Query, is_exact: bool, is_sorted: bool
) -> pl.DataFrame:
    if not is_exact:
        bars = aggregate_bars(final, query, {}, is_sorted)
        return bars.drop("sequence").with_columns(is_base=True).collect(engine="streaming")
    first = {"first_window": build_window_index("known_time", query)}
    end = {"end_window": build_window_index("superseded_time", query)}
    final_partials = aggregate_bars(final, query, first, is_sorted).with_columns(
        end_window=pl.lit(UNBOUNDED_WINDOW, pl.Int64), is_base=col("first_window") == col("bar")
    )
    superseded_partials = (
        aggregate_bars(superseded, query, first | end, is_sorted)
        .filter(col("first_window") < col("end_window"))
        .with_columns(is_base=False)
    )
    return pl.concat([final_partials, superseded_partials], how="diagonal").collect(
        engine="streaming"
    )


def build_corrections(base: pl.LazyFrame, transient: pl.LazyFrame, query: Query) -> pl.LazyFrame:
    """Return the change that transient partials cause in each (key, window) rolling sum."""
    first_window, end_window, window_index = (
        col("first_window"),
        col("end_window"),
        col("window_index"),
    )
    transient = transient.filter(
        first_window <= col("bar") + query.lookback, first_window < get_bar_count(query)
    )
    relevant = transient
    if query.flow == "intraday":
        # turnover and volume are additive, so only partials that can change close need re-
        # aggregation.
        relevant = transient.join(
            base.select("cell", base_sequence="sequence"), on="cell", how="left"
        )
        relevant = relevant.filter((col("sequence") >= col("base_sequence")).fill_null(True))

    # A partial affects the terms of its own bar (age 0) and the return of the next bar (age 1).
    ages = pl.LazyFrame({"age": [0, 1]})
    changing = (
        relevant.join(ages, how="cross")
        .with_columns(term_cell=col("cell") + col("age"), term_bar=col("bar") + col("age"))
        .with_columns(
            first_window.clip(col("term_bar")),
            end_window.clip(None, col("term_bar") + query.lookback),
        )
        .filter(first_window < end_window, col("term_bar") < get_bar_count(query))
        .collect()
        .lazy()
    )
    unchanging = (
        changing.select(col("term_cell").unique())
        .join(ages, how="cross")
        .with_columns(cell=col("term_cell") - col("age"))
        .filter(col("term_cell") % get_bar_count(query) >= col("age"))
        .join(base, on="cell")
    )
    # At window term_bar - 1 only base partials are visible, which gives the uncorrected term.
    change_points = pl.concat(
        changing.select("term_cell", "term_bar", window_index=index)
        for index in (col("term_bar") - 1, first_window, end_window)
    ).unique()
    is_visible = col("is_base") | window_index.is_between(first_window, end_window, closed="left")
    is_current = is_visible & (col("age") == 0)
    bar_aggregates = (
        [col("turnover").sum(), col("high").max(), col("low").min()]
        if query.flow == "daily"
        else []
    )
    terms = build_nonlinear_terms(query.flow)
    differences = [
        change_points.join(
            pl.concat([changing.drop("term_bar"), unchanging], how="diagonal"), on="term_cell"
        )
        .with_columns(
            pl.when(is_current).then(col("^(close|turnover|high|low)$")),
            previous_close=pl.when(is_visible & (col("age") == 1)).then("close"),
        )
        .sort("sequence")
        .group_by("term_cell", "term_bar", "window_index")
        .agg(col("close", "previous_close").last(ignore_nulls=True), *bar_aggregates)
        .sort("term_cell", "window_index")
        .with_columns(ret=build_return(query.flow, col("previous_close")))
        .with_columns(**{name: expression.diff() for name, expression in terms.items()})
        .filter(window_index >= col("term_bar"))
        .select(
            "window_index",
            *terms,
            cell=col("term_cell") - col("term_bar") + window_index,
            # 0 encodes a bar with no visible record.
            close_override=pl.when(window_index == col("term_bar")).then(col("close").fill_null(0)),
        )
    ]
    if query.flow == "intraday":
        expiry_window = col("bar") + query.lookback
        differences += [
            transient.filter(first_window < expiry_window).select(
                col("turnover", "volume") * sign,
                window_index=index,
                cell=col("cell") - col("bar") + index,
            )
            for sign, index in ((1, first_window), (-1, end_window.clip(None, expiry_window)))
        ]
    return (
        pl.concat(differences, how="diagonal")
        .filter(window_index < get_bar_count(query))
        .group_by("cell")
        .agg(
            pl.exclude("window_index", "close_override").sum().name.suffix("_correction"),
            col("close_override").max(),
        )
    )


def build_exact_statistics(
    bars: pl.LazyFrame, corrections: pl.LazyFrame, query: Query
) -> pl.LazyFrame:
    terms = build_nonlinear_terms(query.flow)
    if query.flow == "intraday":
        terms |= {name: col(name).fill_null(0) for name in ("turnover", "volume")}
    sums = (
        bars.join(corrections, on="cell", how="left", maintain_order="left")
        .with_columns(**terms)
        .with_columns(
            col(name)
            - pl.when(col("bar") >= query.lookback)
            .then(col(name).shift(query.lookback))
            .otherwise(0)
            + col(f"{name}_correction").fill_null(0)
            for name in terms
        )
        .set_sorted("key")
        .with_columns(col(*terms).cum_sum().over("key"))
    )
    count, min_count = col("ret_count"), MIN_COUNTS[query.flow]
    is_nonzero = col("ret_square_sum") >= ZERO_SQUARE_SUM
    variance = (col("ret_square_sum") - col("ret_sum") * col("ret_sum") / count).clip(0) / (
        count - 1
    )
    volatility = pl.when(count >= min_count).then(variance.sqrt() * is_nonzero).alias("volatility")
    if query.flow == "intraday":
        close = pl.coalesce("close_override", "close")
        return sums.with_columns(
            volatility,
            vwap_gap=pl.when(close != 0).then(close / (col("turnover") / col("volume")) - 1),
            score=pl.when(count >= min_count).then("ret_sum"),
        )
    return sums.with_columns(
        volatility,
        price_range=pl.when(col("range_count") >= min_count).then(
            col("range_sum") / col("range_count")
        ),
        score=pl.when(count >= min_count).then(col("illiquidity_sum") / count * is_nonzero),
    )


def build_leaky_statistics(bars: pl.LazyFrame, query: Query) -> pl.LazyFrame:
    options: dict[str, Any] = {"window_size": query.lookback, "min_samples": MIN_COUNTS[query.flow]}
    bars = bars.set_sorted("key")
    volatility = col("ret").rolling_std(**options).over("key").alias("volatility")
    if query.flow == "intraday":
        return bars.with_columns(
            volatility,
            col("turnover", "volume")
            .fill_null(0)
            .rolling_sum(query.lookback, min_samples=1)
            .over("key"),
            score=col("ret").rolling_sum(**options).over("key"),
        ).with_columns(vwap_gap=col("close") / (col("turnover") / col("volume")) - 1)
    return bars.with_columns(
        volatility,
        price_range=(col("high") / col("low")).log().rolling_mean(**options).over("key"),
        score=(col("ret").abs() / col("turnover")).rolling_mean(**options).over("key"),
    )


def write_outputs(
    statistics: pl.LazyFrame, symbols: pl.Series, query: Query, output_path: Path
) -> None:
    """Apply the cross-sectional operator to the `score` column, and write sorted rows."""
    score, output_names = col("score"), OUTPUT_NAMES[query.flow]
    if query.flow == "intraday":
        cross_section = (
            ((score - score.mean().over("bar")) / score.std().over("bar"))
            .fill_nan(None)
            .alias("momentum")
        )
    else:
        cross_section = (score.rank().over("bar") / score.count().over("bar")).alias("illiquidity")
    # The grid is dense, so a transposition replaces the sort by (bar, key).
    transposed_index = col("cell") % len(symbols) * get_bar_count(query) + col("cell") // len(
        symbols
    )
    window_end = ((col("bar") + query.first_bar) * query.bar_duration).cast(
        pl.Datetime("ns", "UTC")
    )
    (
        statistics.select(pl.all().gather(transposed_index))
        .set_sorted("bar")
        .with_columns(
            cross_section,
            window_end=window_end,
            as_of=window_end,
            key=pl.lit(symbols).gather(col("key")),
        )
        .select("window_end", "as_of", "key", *output_names)
        .collect(engine="in-memory")
        .lazy()
        .filter(pl.any_horizontal(col(output_names).is_not_null()))
        .sink_parquet(output_path, compression="uncompressed", statistics=False)
    )


class PolarsPeer:
    def __init__(self, input_path: Path) -> None:
        self.input_path = input_path
        self.preloaded_versions: list[pl.LazyFrame] = []

    def preload(self) -> None:
        """Build flow-independent frames: resolved versions, Enum keys, sorted by identity."""
        symbols = (
            pl.scan_parquet(self.input_path)
            .select(col("symbol").unique())
            .collect(engine="streaming")
        )
        symbol_type = pl.Enum(symbols["symbol"].sort())
        versions = (
            pl.concat(resolve_versions(self.input_path), how="diagonal")
            .cast({"symbol": symbol_type, "size": pl.Float64})
            .collect(engine="streaming")
            .sort("symbol", "event_time", "tie_rank")
            .with_row_index("sequence")
        )
        is_final = col("superseded_time").is_null()
        self.preloaded_versions = [
            versions.filter(predicate).rechunk().lazy() for predicate in (is_final, ~is_final)
        ]

    def run_query(self, query: Query, is_exact: bool, output_path: Path) -> None:
        # Entry count of the streaming group-by cache. Sorted input has few active groups.
        os.environ["POLARS_HOT_TABLE_SIZE"] = "512" if self.preloaded_versions else "32768"
        final, superseded = self.preloaded_versions or resolve_versions(self.input_path)
        partials = aggregate_partials(
            final, superseded, query, is_exact, is_sorted=bool(self.preloaded_versions)
        )
        symbols = partials["symbol"].unique().cast(pl.String).sort()
        symbols = symbols.cast(pl.Enum(symbols))
        bar_count = get_bar_count(query)
        cell = col("symbol").cast(symbols.dtype).to_physical().cast(pl.Int64) * bar_count + col(
            "bar"
        )
        partials = (
            partials.lazy().with_columns(cell=cell).drop("symbol").collect(engine="streaming")
        )
        base = partials.filter("is_base").lazy()
        bars = (
            pl.LazyFrame({"cell": pl.int_range(len(symbols) * bar_count, eager=True)})
            .join(base, on="cell", how="left", maintain_order="left")
            .with_columns(key=col("cell") // bar_count, bar=col("cell") % bar_count)
            .with_columns(
                ret=build_return(query.flow, pl.when(col("bar") > 0).then(col("close").shift()))
            )
        )
        if is_exact:
            corrections = build_corrections(base, partials.filter(~col("is_base")).lazy(), query)
            statistics = build_exact_statistics(bars, corrections, query)
        else:
            statistics = build_leaky_statistics(bars, query)
        write_outputs(statistics, symbols, query, output_path)
