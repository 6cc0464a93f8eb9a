# An unfinished `run --preview -o FILE` replaces the file with a partial table

- **Found by:** the clients tester, a model
- **Trigger:** `run F --preview -o draft.csv` is interrupted. The same code path serves a preview that fails, and every format but Parquet.
- **Symptom:** the earlier file is gone, and in its place is a well-formed CSV with only the first windows.
- **Cause:** A preview's rows were written as for `--follow`.
- **Fix:** They go to a temporary file, which replaces the output at the end.
- **Test:** `PreviewIT.replacesOutputFileOnlyWhenComplete`.
- **Cost:** None.
