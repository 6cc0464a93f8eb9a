# The look-ahead check misses a signal that is named like a price

Open. The script is `known-bugs/lag-check-misses-disguised-signals`.

- **Found by:** reading the exemptions of [the design](../look-ahead-check.md).
- **Symptom:** `cs_sum(if(last(p.is_up), lag(last(estimates.price), 1), 0))` and `cs_sum(lag(signal, 1) + 0 * log(ret))` earn the reaction to revisions.
- **Cause:** The first has the text of the desk's `in_universe(lag(close, 21))` but for its names. In the second, the logarithm of a negative return is null, and so selects the lag.
- **Why it stays:** No rule over the text separates the first from a flow that must run. Judging the data would let tomorrow's delivery break a job. For the second, the check would need the sign of every argument of `log`: `ValueKind` gives `log(1 + ret)` and the logarithm of a mid price the same kind. That was not built.
