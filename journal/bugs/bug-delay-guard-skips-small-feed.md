# A stream over a small feed published empty windows

- **Found by:** the journal or the manual; reproduced by the known tester, a model.
- **Symptom:** Nothing refused a missing `delay` below 1,000 records.
- **Cause:** `DelayChecker` skipped such feeds.
- **Fix:** Three bars with late records are evidence enough. A stream that starts before its feed has them is still not checked.
- **Test:** `RunDefaultsIT.refusesDefaultDelayOverSmallFeed`.
- **Cost:** None.
