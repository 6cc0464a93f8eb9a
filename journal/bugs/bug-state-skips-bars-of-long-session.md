# A state skipped bars of a session of over 24 hours

**Found by:** the live tester, a model.

**How it showed:** With `window 1d`, a running sum grew by 24 instead of 120.

**Cause:** `Schedule` derived the bars of a window from nominal durations.

**Fix:** It uses the steps of its grids.

**Test:** `LanguageVersionTest.countsAllBarsOfALongSessionInADailyWindow`.

**Cost:** Such flows get new ids in language version 4. Stored ones keep their checkpoints, and must be submitted again.
