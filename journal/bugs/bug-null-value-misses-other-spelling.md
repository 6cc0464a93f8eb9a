# `--null-value=-999` did not match `-999.0` in text

- **Found by:** an earlier developer, a model, who listed it as a known issue.
- **Symptom:** After a data frame had saved a file's `-999` as `-999.0`, the marker was stored as a number. The same file in Parquet gave null.
- **Cause:** Markers matched by value only in typed columns.
- **Fix:** They match by value in every column of numbers. In text, a padded marker such as `0000` or `-0` still matches only its spelling, because it is chosen to differ from a real 0. A string column compares text, as before.
- **Test:** `TextImportTest.infersTheTypeOfValueColumns`.
- **Cost:** `--null-value 0.0` now also matches a volume of `0`, so a marker for one column needs `--column-null-value`. A delivery that repeats a row which was stored with such a marker as a number now differs from it.
