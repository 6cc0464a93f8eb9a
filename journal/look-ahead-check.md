# The look-ahead check lists what is safe

## Problem

The [first check](bugs/bug-backtest-looks-ahead.md) listed dangerous spellings of lagged cross-sections. Testers passed it with `filter`, `pow`, `predict`, `scope`, and with any per-key signal over 2% revisions, which gave noise a Sharpe ratio of 5.

## Options

| option | decision |
|---|---|
| Refuse by the input's fraction of revisions | Rejected. Tomorrow's first revision would break a daily job, and a small fraction is enough for a large effect |
| Refuse every unmarked `lag` | Rejected. It refuses `close / lag(close, 1)`, and so nearly every flow |
| Add the missing operators to the list | Rejected. Hit rates, squared errors and `least` were still accepted |
| Every operator weights its arguments unless it is listed as safe | Chosen |

A restated lag that meets a later value is refused at once if it is cross-sectional. A per-key one is refused when the result is reduced over keys or accumulated. I added one case: an output in which a lag weights the change of another series, because `output profit = lag(position, 1) * ret` is summed in pandas or by the next flow. Any other weighted output gets a note.

## Exemptions

The flows of the desk, the examples and the factor libraries had to run unchanged.

| exemption | needed by | what it lets through |
|---|---|---|
| Two levels of one input count as one series in a difference, ratio or comparison. Signs, conditions, returns and cross-sections are no levels | `log(open / lag(close, 1))`, the true range | `last(p.ret) / lag(last(p.x), 1)` or their squared difference, if returns and signal are plain columns of one dataset |
| A product or correlation of a series with its own lag may be accumulated, but not reduced over keys | `ts_corr(ret, lag(ret, 1), n)` | `ts_sum(ret * lag(ret, 1), n)`, which is that covariance |
| Ranks, z-scores, forecasts, scores and optimal weights end a per-key use | the desk's `{daily} * cs_rank({daily})` with skip-month momentum | the rank of a profit |
| `cs_residual` does not weight its regressors by y's per-key lags | the desk's `neutralize` of that momentum | nothing known |
| The first release of a value that also reads the current bar ends its per-key lags | the desk's `cs_sum(position * volatility)` | `first_release(in_universe(lag(x, 1))) * ret` |
| An input flow whose delay is not longer than the reader's is never restated | backtests of a published weight | a lag that the input flow itself publishes |

A forecast's implicit lag of its regressors stays allowed, since a forecast is judged by later bars. Its coefficients get a note.

## Checks

`GeneratedBacktestTest` composes 1,500 backtests over noise whose revisions predict the next return. An accepted one must publish the same last window without the previous day's revisions. My first version removed all revisions, and failed: the first release of `diff(x, 1)` rightly uses earlier ones. `DeskLoadTest` compiles 300 generated flows of each class.

## What is left

An earlier bar can also be reached without `lag`, as in `x - diff(x, 1)` or `ts_sum(x, 2) - x`. Such values read the current bar, and the check does not follow them.
