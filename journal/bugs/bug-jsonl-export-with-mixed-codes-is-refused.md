# Exports did not import as the same rows

- **Found by:** a tester, a model.
- **Symptom:** The JSON Lines strings `$1` and `(2)` came back as 1.0 and -2.0, and the codes `4`, `I`, `7` were refused. So was a CSV export in which every string has a comma.
- **Cause:** Exchanges send prices as JSON strings, and spreadsheets quote `1,234.50`, so quotes alone cannot mean text. An export was read with the same guesses.
- **Fix:** A row that starts with the five default columns, with an event time in the export's spelling and `deleted` as an unquoted `true` or `false`, is an export's row, and a column whose values such rows all quote holds strings. The first version made any quoted value decide, so one `"1,234.5"` in an edited export made its column text.
- **Also fixed:** the apostrophe of the `spreadsheet` format, NULs in CSV strings, column names with outer spaces, times in 1970 beside recent ones (in every format), and an `int64` column whose first value above 2^53 follows 10,000 smaller ones. For the last, the import starts again with that type. A scan before the import was rejected, because generated files have the export's layout and would be read twice.
- **Rejected:** a marker in the export, such as quoted names of string columns or a first line with types. It would change the bytes that users' programs read, and help no existing export.
- **Test:** `ExportRoundTripIT`, with seeded names, keys, times and values in all five formats. 11 of its 15 cases failed before.
- **Cost:** Another program's file with those five columns and quoted prices gets string columns, unless it has `--type`; amounts get a note. Text still does not tell `int64` from `float64` if all values are small integers.
