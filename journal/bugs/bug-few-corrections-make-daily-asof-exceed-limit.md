# A few corrections made a daily `asof` fail with `LIMIT_EXCEEDED`

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A daily join of 1,000 trades with 4.5 million quotes of one key was refused once 0.1% of the quotes had a correction.
- **Cause:** [The new reservation](bug-batch-runs-of-revised-key-kill-workers.md) counted the join's buffers for each quote, although they have a row for each trade.
- **Fix:** It counts columns and joins by the rows of their own input.
- **Test:** `ReservedTablesTest.reservesJoinsForTheRowsOfTheirOwnInput`.
- **Cost:** The merge itself still counts. With a heap of 950 MB, a VWAP over 6 million trades of one key in one bar, with corrections, exceeds the limit. Release 0.4.0 computed it on an idle worker.
