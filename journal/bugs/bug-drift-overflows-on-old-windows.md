# `results drift` failed with `INTERNAL` over centuries

- **Found by:** a tester, a model.
- **Symptom:** The drift of a series from 1694 failed with a negative delay.
- **Cause:** The drift uses a delay from its first window to the newest known time. That delay, or a later window's as-of time, can exceed 64 bits of nanoseconds.
- **Fix:** Such a drift fails with `LIMIT_EXCEEDED`, and names `--from`.
- **Test:** `ProvenanceIT.refusesADriftOverCenturies`.
- **Cost:** A drift through the present cannot start more than about 235 years earlier.
