# The look-ahead check accepts a restated lag that meets a return indirectly

Open.

- **Found by:** reading the exemptions of [the design](../look-ahead-check.md).
- **Symptom:** First releases are noise, 2% are revised 3 hours later, and the next close reacts. Each form below runs without a note. With `first_release` inside the lag, no Sharpe ratio is above 0.9.
- **Test:** `known-bugs/lag-check-misses-indirect-profits`.

| summed over keys, with `held = lag(signal, 1)` | Sharpe ratio | cause | obstacle to a fix |
|---|---|---|---|
| `held + if(ret > 0, 0, null)` | 3.9 | A sum is safe, but a null term selects | The check does not track why a value is null |
| `if(last(prices.is_up), held, 0)` | 3.8 | A column that is itself the condition counts as a universe | Only its name tells it from `is_listed` |
| `sign(plain / lag(plain, 1))`, for a column of returns | 2.9 | It counts as a series' own ratio | It has the form of `eps / lag(eps, 4)`. Listed names of returns could be excluded, which was not tried |
| `(signal - diff(signal, 1)) * ret` | 10.4 | The value reads the current bar, so it has no lag | The check does not cancel terms |
| `lag(first_release(held / lag(close, 1) - held / close), 1) * (1 + ret)` | 10.4 | A lagged release that meets a return counts as a position | It has the form of a backtest of `lag(eps, 60) / close` |

No fix was attempted for these forms.
