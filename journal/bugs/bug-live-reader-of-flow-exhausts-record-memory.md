# A reader of a flow kept all of `max_age` in memory

**Found by:** the live tester, a model.

**How it showed:** A stream with `latest(f.x, 1d)` failed with `LIMIT_EXCEEDED` after 55 minutes of windows.

**Cause:** Rows of an input flow left memory only after `max_age`, although `latest` reads only the newest window.

**Fix:** `LiveScan.findExpiryTime` expires the windows before the newest known one at the start of the lookback.

**Test:** `LiveAggregatorTest.keepsOnlyTheWindowsOfAnInputFlowThatLatestReads`.

**Cost:** None is known. `previous` and `asof` on a flow still keep `max_age`.
