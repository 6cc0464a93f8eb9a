# A read of a version that ended in a gap looked complete

- **Found by:** the clients tester, a model, by reading.
- **Symptom:** With the days 1, 2, 4 and 5 published, `results get --to` day 3 gave two days and no error, also with `--follow`.
- **Cause:** Only a gap between two sent windows was detected.
- **Fix:** A download and a subscription with `to` compare the requested range with all of the version's gaps.
- **Test:** `AliasAndSealIT.refusesADownloadThatStartsOrEndsInAGap` and `subscriptionToAVersionFailsIfItEndsInAGap`.
- **Cost:** A download whose `from` or `to` lies in a gap is refused. The error has the gap's bounds.
