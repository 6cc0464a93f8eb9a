# A column of returns divided by another column's lag looks ahead

Open.

- **Found by:** a developer, a model, with `GeneratedBacktestTest`.
- **Symptom:** `cs_sum(last(p.ret) / lag(last(p.side), 1))` is accepted without a note, and trades on the next day's revision of `side`. So are differences and comparisons of two such columns.
- **Cause:** It has the same text as `open / lag(close, 1)`, which the desk's flows accumulate and reduce.
- **Attempt:** I narrowed [the exemption](../look-ahead-check.md#exemptions) to levels of one input, which excludes signs, conditions, cross-sections and computed returns. Removing it would refuse the desk's flows and `examples/factors.flow`. Nothing in a flow says that a column is a return.
- **Test:** `known-bugs/lag-of-plain-column-looks-ahead`.
