# `--follow` wrote other windows in Parquet than in CSV

- **Found by:** the clients tester, a model.
- **Symptom:** The file also had the windows before a stream or a move of an alias, or the command failed at an old gap after its wait.
- **Cause:** The command waited with a subscription, and then downloaded with the different defaults of a download.
- **Fix:** It downloads the subscription's exact version, from its first to its last window.
- **Test:** `VersionResultsIT.parquetHasTheWindowsOfItsSubscription`.
- **Cost:** None.
