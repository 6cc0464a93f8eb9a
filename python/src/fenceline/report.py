"""Evaluates a signal against the returns that followed it. Needs pandas, and Matplotlib to plot."""

import warnings
from collections.abc import Callable
from dataclasses import dataclass
from itertools import groupby
from typing import TYPE_CHECKING

from fenceline.errors import InvalidRequestError
from fenceline.row_filters import RowFilters

if TYPE_CHECKING:
    import pandas as pd
    from matplotlib.figure import Figure


@dataclass(frozen=True)
class SignalReport:
    """`windows` has a row for each window, and `quantile_returns` a mean for each quantile."""

    windows: "pd.DataFrame"
    quantile_returns: "pd.Series"
    figure: "Figure"


@dataclass(frozen=True)
class SignalRows:
    """If there is any filter, `window_ends` has all published windows, also those without rows.

    `has_records(start, end)` tells whether a dataset of the returns has a record in (start, end].
    """

    rows: "pd.DataFrame"
    filters: RowFilters
    window_ends: list[str]
    has_records: Callable[[str, str], bool]


def create_report(
    source: SignalRows,
    signal: str,
    returns: str,
    *,
    lag: int | None,
    cost: float,
    quantile_count: int,
) -> SignalReport:
    if quantile_count < 1:
        raise InvalidRequestError(
            "INVALID_ARGUMENT", f"quantile_count={quantile_count} must be at least 1"
        )
    windows, ranks, realized = trade_signal(source, signal, returns, lag=lag, cost=cost)
    quantiles = ((ranks - 0.5) * quantile_count).floordiv(ranks.count(axis=1), axis=0) + 1
    quantile_returns = _average_by_quantile(realized, quantiles, quantile_count)
    return SignalReport(windows, quantile_returns, _plot_report(signal, windows, quantile_returns))


def trade_signal(
    source: SignalRows, signal: str, returns: str, *, lag: int | None, cost: float
) -> tuple["pd.DataFrame", "pd.DataFrame", "pd.DataFrame"]:
    """Return each window's statistics, and by window and key, the held ranks and the returns."""
    rows = source.rows
    _check_arguments(rows, [signal, returns], lag)
    table = rows.pivot(index="window_end", columns="key", values=[signal, returns])
    signals, realized = _delay_signals(table[signal], rows, lag), table[returns]
    ranks = signals.rank(axis=1)
    _check_returns(source, signals.notna() & realized.isna(), signal)
    _check_empty_windows(source, table[signal], signal)
    # The positions must not depend on which keys will have a return.
    centered = ranks.sub(ranks.mean(axis=1), axis=0)
    positions = centered.div(centered.abs().sum(axis=1), axis=0).fillna(0)
    turnover = (positions - positions.shift(fill_value=0)).abs().sum(axis=1)
    net_profit = (positions * realized).sum(axis=1) - cost * turnover

    windows = turnover.to_frame("turnover")
    windows["rank_ic"] = correlate_ranks(signals, realized)
    windows["net_profit"] = net_profit
    windows["cumulative_profit"] = net_profit.cumsum()
    return windows, ranks, realized


def _check_empty_windows(source: SignalRows, signals: "pd.DataFrame", signal: str) -> None:
    """A window without rows is a holiday, unless a filter can have emptied it."""
    import pandas as pd

    first_signal_time = signals.dropna(how="all").index.min()
    ends = pd.to_datetime(source.window_ends, utc=True, format="ISO8601")
    is_empty = ~ends.isin(signals.index) & (ends > first_signal_time)
    held_ends = ends[is_empty]
    if held_ends.empty:
        return
    problem = f"{len(held_ends)} windows after the first signal, from {held_ends[0]}, have no rows."
    if not source.filters.removes_rows:
        advice = (
            "If the output of returns comes from an input flow, that flow's filter can hide a loss,"
            " so compute it from a dataset"
        )
    elif (gap := _find_gap_with_records(source, is_empty.tolist())) is not None:
        raise _create_filter_error(
            f"{problem} The returns' datasets have records in ({gap[0]}, {gap[1]}]. If the market"
            " was closed then, add a calendar statement.",
            signal,
        )
    else:
        advice = (
            "The returns' datasets have no records in them, so they count as holidays. A filter can"
            " still hide a loss that arrives late. A calendar statement removes such windows"
        )
    warnings.warn(f"{problem} The report omits them. {advice}", stacklevel=5)


def _find_gap_with_records(source: SignalRows, is_empty: list[bool]) -> tuple[str, str] | None:
    """Return the first range (start, end] of consecutive empty windows that has input records."""
    for is_gap, group in groupby(range(len(is_empty)), key=is_empty.__getitem__):
        indices = list(group)
        gap = source.window_ends[max(indices[0] - 1, 0)], source.window_ends[indices[-1]]
        if is_gap and source.has_records(*gap):
            return gap
    return None


def _create_filter_error(problem: str, signal: str) -> InvalidRequestError:
    return InvalidRequestError(
        "INVALID_ARGUMENT",
        f"{problem} A filter of the flow or of its input flows can remove a key because of its"
        " return, and so hide a loss. Remove the filter, and publish the signal as"
        f" if(CONDITION, {signal}, null)",
    )


def _check_returns(source: SignalRows, is_missing: "pd.DataFrame", signal: str) -> None:
    """`is_missing` tells by window and key whether a held signal has no return."""
    if not is_missing.any(axis=None):
        return
    rows = source.rows.assign(count=1)
    is_omitted = is_missing & rows.pivot(index="window_end", columns="key", values="count").isna()
    if is_omitted.any(axis=None) and source.filters.removes_rows:
        raise _create_filter_error(
            f"{_describe_positions(is_omitted)} have no row in the window in which they are held.",
            signal,
        )
    warnings.warn(
        f"{_describe_positions(is_missing)} have no return in the window in which they are held."
        " The profit counts it as 0, and the rank IC and the quantiles omit it. Publish a return"
        " for each held key, also across a halt and at a delisting",
        stacklevel=5,
    )


def _describe_positions(is_selected: "pd.DataFrame") -> str:
    window_end = is_selected.any(axis=1).idxmax()
    key = is_selected.loc[window_end].idxmax()
    return f"{is_selected.sum().sum()} positions, the first of key {key!r} at {window_end},"


def _delay_signals(
    signals: "pd.DataFrame", rows: "pd.DataFrame", lag: int | None
) -> "pd.DataFrame":
    """Return the signals that are held over each window, from the end of the previous one."""
    as_of_times = rows.groupby("window_end")["as_of"].first()
    known_counts = as_of_times.searchsorted(signals.index.to_series(), side="right")
    newest_known_indices = [-1, *(count - 1 for count in known_counts[:-1])]
    if lag is None:
        indices = [min(known, index - 2) for index, known in enumerate(newest_known_indices)]
        return signals.reset_index(drop=True).reindex(indices).set_axis(signals.index)
    if any(known < index - lag for index, known in enumerate(newest_known_indices)):
        warnings.warn(
            f"lag={lag} trades signals before their as_of time. Omit lag to trade them after it",
            stacklevel=5,
        )
    return signals.shift(lag)


def _check_arguments(rows: "pd.DataFrame", columns: list[str], lag: int | None) -> None:
    outputs = [name for name in rows.columns if name not in ("window_end", "as_of", "key")]
    if not set(columns) <= set(outputs) or columns[0] == columns[1]:
        problem = f"signal and returns are {columns}, but must be two of the outputs {outputs}"
    elif lag is not None and lag < 1:
        problem = f"lag={lag} must be at least 1, because a window's return precedes its signal"
    elif rows.empty:
        problem = "The results have no rows"
    else:
        return
    raise InvalidRequestError("INVALID_ARGUMENT", problem)


def correlate_ranks(signals: "pd.DataFrame", realized: "pd.DataFrame") -> "pd.Series":
    """Return each row's Spearman correlation over the keys that have both values."""
    ranks = [
        each.where(signals.notna() & realized.notna()).rank(axis=1) for each in (signals, realized)
    ]
    x, y = (each.sub(each.mean(axis=1), axis=0) for each in ranks)
    return (x * y).sum(axis=1) / ((x * x).sum(axis=1) * (y * y).sum(axis=1)) ** 0.5


def _average_by_quantile(
    realized: "pd.DataFrame", quantiles: "pd.DataFrame", quantile_count: int
) -> "pd.Series":
    import pandas as pd

    return pd.Series(
        {
            quantile: realized.where(quantiles == quantile).mean(axis=1).mean()
            for quantile in range(1, quantile_count + 1)
        }
    )


def _plot_report(title: str, windows: "pd.DataFrame", quantile_returns: "pd.Series") -> "Figure":
    import matplotlib.pyplot as plt

    figure, all_axes = plt.subplots(2, 2, figsize=(11, 7), layout="constrained")
    ic_axes, quantile_axes, turnover_axes, profit_axes = all_axes.flat
    figure.suptitle(title, parse_math=False)
    quantile_axes.bar(quantile_returns.index, quantile_returns)
    quantile_axes.set(title="Mean return by quantile", xticks=quantile_returns.index)
    for axes, column, label in (
        (ic_axes, "rank_ic", f"Rank IC (mean {windows['rank_ic'].mean():.3f})"),
        (turnover_axes, "turnover", f"Turnover (mean {windows['turnover'].mean():.2f})"),
        (profit_axes, "cumulative_profit", "Cumulative profit after costs"),
    ):
        axes.plot(windows[column], linewidth=1)
        axes.set_title(label)
        axes.tick_params(axis="x", labelrotation=30)
    return figure
