# `results get NAME@1 --follow` refused Parquet

- **Found by:** a tester, a model.
- **Symptom:** The command failed, although the manual allows it and a run's id worked.
- **Cause:** Only for a run's id did the CLI wait and then download.
- **Fix:** It waits through a subscription for any other source.
- **Test:** `AliasAndSealIT.followsIntoParquetUntilTheRequestedWindow`.
