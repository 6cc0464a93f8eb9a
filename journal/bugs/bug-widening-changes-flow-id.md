# Widening an int64 column changes the id of an unchanged flow

Open for batch and replay runs. The script is `known-bugs/widening-changes-flow-id`.

- **Found by:** a tester (a model).
- **Symptom:** After a delivery widened `size` to `float64`, `ts_std(sum(trades.size), 3)` had another flow id. A repeated request with the same `idempotency_key` started a second stream. No value is wrong.
- **Cause:** [Language version 6](bug-large-int64-difference-rounds-to-zero.md) gives a flow a new id if it adds a check, and only an `int64` column gets one. The catalog does not record that a column was widened. Without that record, the id cannot both survive a widening and stay as it was in 0.6.0 for `float64` columns.
- **Tried:** Treating every numeric column as `int64`, in a prototype. Of 36 flow files of the examples and benchmarks, 14 keep their id of 0.6.0, and 12 did in the prototype: both copies of the desk's watchlist lost it. So would any flow with `ts_std(close, 20)` or `close - ts_mean(close, 20)`. Those flows would recompute their windows and start a second stream on a repeat after the upgrade, although they have no `int64` column. That was judged worse than the bug.
- **Rejected by reading:** Keeping the old id, or undoing the check, returns the silently rounded windows.
- **Fix for streams:** A widening only removes checks, so the earlier id is the new one with the mark of version 6. A live or on-seal submission with a key also looks for a run under that id (`test_repeat_finds_its_stream_after_a_widening`). That costs it one more read. A batch run ends by itself, and would pay that read in every submission, so its repeat still starts a second run, with the same values.
- **Left to try:** Record widened columns in the catalog and in the flow's definition, and decide the id as if they were still `int64`. That changes replicated state, and there was no time to test it.
