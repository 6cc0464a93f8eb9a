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
| Two levels of one column, or of one input's prices, count as one series in a difference, ratio or comparison. Signs, conditions, returns and cross-sections are no levels | `log(open / lag(close, 1))`, the true range | a return or a signal in a column that is named like a price |
| A later volatility or quantity only scales a lag | the desk's `smooth(x) / cs_sum(abs(smooth(x)))` | a one-sided volatility, or `ts_sum(abs(1 + ret), 1)` |
| A label, a quantity or a threshold on one price may select a lag | the desk's `in_universe` | a flag column that contains the return's sign, and the keys that cross the threshold |
| A product or correlation of a series with its own lag may be accumulated, but not reduced over keys | `ts_corr(ret, lag(ret, 1), n)` | `ts_sum(ret * lag(ret, 1), n)`, which is that covariance |
| A released value ends its per-key uses when its lag weights a later return, unless a lag inside it has multiplied a possible return or met a change | `lag(first_release(lag(eps, 60) / close), 1) * ret`, which follows the manual | a lagged profit by a divisor, or by a selection on `close > open`, that is multiplied by `1 + ret` |
| Ranks, z-scores, forecasts, scores and optimal weights end a per-key use | the desk's `{daily} * cs_rank({daily})` with skip-month momentum | the rank of a profit |
| `cs_residual` does not weight its regressors by y's per-key lags | the desk's `neutralize` of that momentum | nothing known |
| A per-key lag in a released value that also reads the current bar may meet all but prices and returns. A released cross-section with such a lag is itself no return | the desk's `cs_sum(position * volatility)`, and turnover | a profit on an outcome that is so released |
| An input flow whose delay is not longer than the reader's is never restated | backtests of a published weight | a lag that the input flow itself publishes |

A forecast's implicit lag of its regressors stays allowed, since a forecast is judged by later bars. Its coefficients get a note.

## Telling a return from a price

A second round of testers passed the check with a later divisor, with `close > open` as a selector, with a masked lag in a state, and with two plain columns. Each was an exemption that did not ask whether the later value can contain a return. `ValueKind` now derives that, again by listing what cannot.

| option for `last(p.a) / lag(last(p.b), 1)` | decision |
|---|---|
| Refuse all pairs of columns | Rejected. The desk's overnight gap and the true range have this form |
| Exempt only `log(a / lag(b))`, which is a sum | Rejected. The true range is a comparison, and the desk applies `tanh` to the gap |
| Ask whether the data are positive | Rejected. A delivery would then change whether a job is accepted |
| List the names of prices and quantities | Chosen. An unlisted name costs a `restated`, and never a wrong result |

Counting every selector and every divisor would have been simpler, but refuses `cs_mean(if(close > 5, lag(x, 21), null))` and `cs_mean(lag(x, 21) / volatility)`, which cannot earn a return.

## Checks

`GeneratedBacktestTest` composes 3,000 backtests over noise whose revisions predict the next return. An accepted one must publish the same last window without the previous day's revisions. My first version removed all revisions, and failed: the first release of `diff(x, 1)` rightly uses earlier ones. `DeskLoadTest` compiles 300 generated flows of each class.

No verdict changed for the flows of the desk, the examples, the factor libraries and the conformance cases. Of 37 harmless expressions that I wrote to provoke false refusals, all reduced over keys or bars, 6 are newly refused: two lags divided by an average range, a universe of `member > 0` and one of typical price times volume, and two ratios of columns with unlisted names.

## Repairs

A third tester passed the check with a [converted profit](bugs/bug-converted-profit-passes-lag-check.md) and with a [market capitalization](bugs/bug-lag-check-misses-later-market-cap.md).

| option for a lagged release | decision |
|---|---|
| Keep only `Use.PROFIT` | Rejected. A profit on a column of returns, on `close / open` or by a divisor has only `Use.WEIGHT` |
| Delete the exemption | Rejected. It refuses a backtest of the earnings yield that follows the manual |
| End the uses only at a return | Not enough: `1 + ret` and a ratio of exchange rates convert a profit too |
| That, and never after a lag has multiplied a possible return or met a change | Chosen. The names of returns are listed, so that a vendor's `ret` still ends the uses |

The cost is that `lag(first_release(lag(x, 21) * quality), 1) * ret` needs a `restated` again, since `quality` can be a return. No verdict changed for the desk, the examples, the guides and the factor libraries.

## Indirect profits and screens

[Five indirect forms](bugs/bug-lag-check-misses-indirect-profits.md) passed, while [screens](bugs/bug-lag-check-refuses-screened-momentum.md) were refused. `if(is_up, held, 0)` and `if(is_listed, momentum, null)` differ only in names, so no rule about the selector gets both right.

| option | decision |
|---|---|
| List the names of flags and fundamentals | Rejected. The list has no end, and an omission or a false entry is a wrong answer |
| Tell `null` from `0` in the other branch | Rejected. `cs_sum` gives both the same result |
| Exempt lags of many bars | Rejected. The desk's revisions arrive up to 5 days late |
| No names at all: every numeric column can be a return | Rejected. The desk's `in_universe` selects a lag by `is_listed` |
| Ask what the lag reads | Chosen |

A revision earns a return only if the market reacts to it, and the market has always known the right price and volume. So a lag of only those may meet any screen that has no evident return. Any other lag may meet no unlisted column. That removes two guesses: that a column which is itself a condition is a label, and that a capitalization is a price in every screen. It needs no new list. A product of a lagged price with a return stays refused.

Cancellation has too many spellings for patterns. `BarProbes` evaluates the arithmetic on pseudorandom numbers instead. A value that changes with the earlier bars and not with the current one is a lag, and a factor that is not 0 at constant prices is a gross return. My first version also asked that of the lagged factor, and so refused a backtest of the earnings yield.

No verdict changed for 42 flow files of the examples, the benchmarks and the factor libraries, or for the desk's generated flows.

## What is left

[The open entry](bugs/bug-lag-check-misses-disguised-signals.md) has the remaining gaps.
