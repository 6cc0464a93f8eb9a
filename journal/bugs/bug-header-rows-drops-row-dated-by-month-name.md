# `--header-rows 2` dropped a row dated by the name of its month

- **Found by:** a tester, a model.
- **Symptom:** A file without its row of units lost `Jan 11 2024`.
- **Cause:** A skipped row counted as data only if its time started with a digit.
- **Fix:** It is also tried with the import's own converter.
- **Test:** `SkippedRowTest`.
- **Cost:** None.
