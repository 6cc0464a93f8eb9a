# Equal `asof` values in nested joins ended the workers

- **Found by:** a tester of the fixes, a model.
- **Symptom:** One computed `asof` was nested in 16 `previous` joins over 4.5 million quotes. With corrections, the workers ran out of heap. Release 0.4.0 refuses the run.
- **Cause:** `InputUsage` [counted](bug-computed-asof-values-kill-workers.md) equal joins once across nesting scopes, and `RecordValues` computes each. Each nested expression could also buffer 16 MiB of terms that no estimate covered.
- **Fix:** The compiled `RecordValues` gives the estimate, from the joins that it evaluates, with and without corrections. All expressions of an aggregate share one limit for unchunked terms. The run above fails with `LIMIT_EXCEEDED`.
- **Test:** `ReservedTablesTest.reservesComputedValuesForTheRowsOfTheJoinedInput` and `allocatesOneFullLengthArrayForEachComputedValue`.
- **Cost:** An aggregate that repeats a join inside another join of the same dataset reaches the limit at fewer records of one key than on 0.4.0.
