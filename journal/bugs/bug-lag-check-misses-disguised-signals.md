# The look-ahead check misses a signal that is named like a price

Open. The script is `known-bugs/lag-check-misses-disguised-signals`.

- **Found by:** reading the exemptions of [the design](../look-ahead-check.md).
- **Symptom:** `cs_sum(if(last(p.is_up), lag(last(estimates.price), 1), 0))` earns the reaction to revisions.
- **Cause:** It has the text of the desk's `in_universe(lag(close, 21))` but for its names.
- **Why it stays:** No rule over the text separates it from a flow that must run. Judging the data would let tomorrow's delivery break a job.
