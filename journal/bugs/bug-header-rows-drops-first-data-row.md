# `--column-names` with `--header-rows` dropped a row of data

- **Found by:** a tester, a model.
- **Symptom:** A file without its header lost its first row.
- **Cause:** The skipped rows were not examined.
- **Fix:** The last skipped row is refused if the import's own converter accepts its event time. A number with three digits fewer than the data's, such as a column's index, does not count.
- **Test:** `SkippedRowTest`.
- **Cost:** Such a file is opened once more, for one row.
