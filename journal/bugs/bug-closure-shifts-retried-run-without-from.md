# A closure moved the default start of a retried run

**Found by:** a tester, a model.

**How it showed:** A retried on-seal run without `--from` omitted the window of its first record.

**Cause:** The [earlier fix](bug-closure-shifts-retried-run.md) stored no start time for a run that starts with its data.

**Fix:** `InputChecker` returns the time from which it has resolved the first window, and the run stores that.

**Test:** `CalendarChangeIT.refusesARetryAfterAClosureHasMovedTheDefaultStart`.

**Cost:** None is known.
