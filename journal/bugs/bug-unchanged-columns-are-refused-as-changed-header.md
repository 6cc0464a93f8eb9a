# Unchanged columns were refused as a changed header

- **Found by:** a tester, a model, in the unreleased change to [one specification for each file](../one-specification-for-each-file.md).
- **Symptom:** A title with the name of a month, or a header with a series' code, refused every later file.
- **Cause:** Every wide row without a numeric date was compared.
- **Fix:** Only one row is compared, and none in a file with its own key and one value column. The error names `--header-rows` for changed names.
- **Test:** `SourceSpecIT.comparesOnlyTheNamesOfAReplacedHeader` and `acceptsAReplacedHeaderThatNamesEachFilesSeries`.
- **Cost:** None.
