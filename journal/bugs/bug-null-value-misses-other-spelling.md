# `--null-value=-999` did not match `-999.0` in text

- **Found by:** an earlier developer, a model, who listed it as a known issue.
- **Symptom:** After a data frame had saved a file's `-999` as `-999.0`, the marker was stored as a number. The same file in Parquet gave null.
- **Cause:** Markers matched by value only in typed columns.
- **Fix:** Another spelling of a marker is refused in a value column. The first fix matched by value, which [erased real numbers](bug-stored-null-value-erases-real-numbers.md). A padded marker such as `0000` or `-0` refuses nothing, because it is chosen to differ from a real 0.
- **Test:** `TextImportTest.refusesAnotherSpellingOfANullValue`.
- **Cost:** A column with a `--type` still stores `-999.0` as a number, with a note, because that flag is the remedy for a real value.
