# `feed send` stores wrong times and numbers from files that `import` refuses

- **Found by:** the clients tester, a model
- **Trigger:** plain use. A file with `Date` and `Time` columns and `--event-time Date`; or a semicolon file with the volumes `165` and `2.055`.
- **Symptom:** exit 0 and no note. The 09:30 and 15:30 rows are both dated at midnight (under `--repeats revisions` one replaces the other), and the volume is 2.055. Feed rows cannot be reverted.
- **Cause:** Only the importer checked for a separate time column and for ambiguous points.
- **Fix:** `FeedDecoder` runs both checks on the first chunk of a file that adds a column.
- **Test:** `FeedDecoderTest.refusesSamplesThatImportRefuses`.
- **Cost:** Such files need the flags that an import needs.
