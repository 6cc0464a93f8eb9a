# A closure moved the start of a retried run

**Found by:** the known-bugs tester, a model.

**How it showed:** The retried run skipped its first window.

**Cause:** A retry kept a window number that a closure had moved.

**Fix:** The retry is refused if the stored start time resolves to another window.

**Test:** `CalendarChangeIT.refusesARetryAfterAClosureHasMovedTheStart`.

**Cost:** Runs without a stored `start_time`, such as those of earlier releases, are not checked.
