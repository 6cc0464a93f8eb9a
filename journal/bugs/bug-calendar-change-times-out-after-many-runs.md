# After many runs, no calendar could be changed

- **Found by:** a tester, a model.
- **Symptom:** After 45,000 ended runs, `calendar close` timed out and recorded nothing.
- **Cause:** Each change read every run, to find those whose fixed time the catalog lacks.
- **Fix:** Only an upgrade, restore or forced recovery leaves such runs. `CalendarUsage` reads the runs once after each, in the background, and stores the result.
- **Test:** `CalendarChangeIT.changesShareOneScanOfTheRuns`.
- **Cost:** A change waits until that scan has ended.
