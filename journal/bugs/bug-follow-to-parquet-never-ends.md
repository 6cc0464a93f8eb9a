# `results get --follow --to TIME` never writes Parquet for a run without an end

- **Found by:** the clients tester, a model
- **Trigger:** A live or on-seal run that has published every window up to `--to`.
- **Symptom:** No file and no exit.
- **Cause:** For Parquet the command waited for the end of the run.
- **Fix:** With `--to`, it waits for the end of a subscription to those windows.
- **Test:** `AliasAndSealIT.followsIntoParquetUntilTheRequestedWindow`.
- **Cost:** The rows of an unfinished run are transferred twice.
