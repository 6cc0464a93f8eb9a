"""Compares the signals of several runs in one table. Needs pandas."""

import math
from collections.abc import Iterable, Mapping
from datetime import timedelta
from typing import TYPE_CHECKING

from fenceline.report import correlate_ranks, trade_signal
from fenceline.results import Results, fetch_signal_rows
from fenceline.run import Run

if TYPE_CHECKING:
    import pandas as pd

_YEAR = timedelta(days=365.25)


def summarize_runs(
    runs: Iterable[Run],
    signal: str,
    returns: str,
    *,
    lag: int | None = None,
    cost: float = 0.0005,
    other_signals: Mapping[str, tuple[Results, str]] | None = None,
) -> "pd.DataFrame":
    """Return a row for each run, with its params and the statistics of its output `signal`.

    The signal trades as in `Results.plot_report`, and the statistics start with its first position.
    `other_signals` gives a name to the results and the output of each signal to correlate with.
    """
    import pandas as pd

    others = {
        name: _pivot_output(results.select_rows(columns=[output]).to_pandas(), output)
        for name, (results, output) in (other_signals or {}).items()
    }
    params, statistics = {}, {}
    for run in runs:
        source = fetch_signal_rows(run, returns, [signal, returns])
        windows, _, _ = trade_signal(source, signal, returns, lag=lag, cost=cost)
        signals = _pivot_output(source.rows, signal)
        params[run.run_id] = run.status.params
        statistics[run.run_id] = _summarize_windows(windows) | {
            f"correlation_{name}": correlate_ranks(*signals.align(other, join="inner")).mean()
            for name, other in others.items()
        }
    tables = [pd.DataFrame(each.values(), index=list(each)) for each in (params, statistics)]
    return tables[0].join(tables[1], lsuffix="_param").rename_axis("run_id")


def _pivot_output(rows: "pd.DataFrame", output: str) -> "pd.DataFrame":
    return rows.pivot(index="window_end", columns="key", values=output)


def _summarize_windows(windows: "pd.DataFrame") -> dict[str, float]:
    traded = windows[windows["turnover"].cumsum() > 0]
    profits = traded["net_profit"]
    sharpe_ratio = math.nan
    if profits.std() > 0:
        year_count = (windows.index[-1] - windows.index[0]) / _YEAR
        sharpe_ratio = profits.mean() / profits.std() * math.sqrt((len(windows) - 1) / year_count)
    return {
        "sharpe_ratio": sharpe_ratio,
        "net_profit": profits.sum(),
        "turnover": traded["turnover"].mean(),
        "rank_ic": traded["rank_ic"].mean(),
    }
