# `results drift` misses a revision under `first_release`

- **Found by:** a tester of computed values, a model.
- **Symptom:** For one window, `--limit 20` reported a change from 19 to 100, and `--limit 1` none.
- **Cause:** The hindsight delay counted from the first compared window, but a first release is evaluated at its own bar's end plus the delay.
- **Fix:** The delay counts from the first bar of that window's lookback.
- **Test:** `ProvenanceIT.measuresDriftOfAFirstReleaseBeforeTheFirstComparedWindow`.
