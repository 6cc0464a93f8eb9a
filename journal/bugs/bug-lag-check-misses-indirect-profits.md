# The look-ahead check accepted a restated lag that met a return indirectly

- **Found by:** reading the exemptions of [the design](../look-ahead-check.md).
- **Symptom:** First releases are noise, 2% are revised 3 hours later, and the next close reacts. Each form below ran without a note. With `first_release` inside the lag, no Sharpe ratio is above 0.9.

| summed over keys, with `held = lag(signal, 1)` | Sharpe ratio | cause | fix |
|---|---|---|---|
| `held + if(ret > 0, 0, null)` | 3.9 | A sum is safe, but a null term selects | `ValueKind.RETURN_MASK` follows such nulls from `if`, `where`, `sqrt`, `log` and a division |
| `if(last(prices.is_up), held, 0)` | 3.8 | A column that is itself the condition counted as a universe | It is one only for a lag of prices and quantities |
| `sign(plain / lag(plain, 1))`, for a column of returns | 2.9 | It counted as a series' own ratio | The sign of any such ratio, and a ratio of returns, are products |
| `(signal - diff(signal, 1)) * ret` | 10.4 | The value reads the current bar, so it had no lag | `BarProbes` finds that the current bar cancels |
| `lag(first_release(held / lag(close, 1) - held / close), 1) * (1 + ret)` | 10.4 | A lagged release that meets a return counted as a position | It is none if the return is not 0 at constant prices |

- **Test:** `GeneratedBacktestTest`, above all `indirectProfitNeedsFirstRelease` and `convertedProfitIsRefused`.
- **Cost:** `cs_mean(if(is_listed, lag(eps, 60), null))` now needs a mark, because only a name tells `is_listed` from `is_up`. No flow id changes. [One gap](bug-lag-check-misses-disguised-signals.md) remains.
