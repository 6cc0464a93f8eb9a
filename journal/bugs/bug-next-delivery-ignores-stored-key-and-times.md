# A source's second file ignored the stored key and times

- **Found by:** a tester, a model.
- **Symptom:** A file with the default column names lost `--key symbol,venue` or `--known-time received`. With five default columns it lost every flag.
- **Cause:** The selector preferred the reading without flags whenever there was one, and took every file with five default columns for an export.
- **Fix:** A specification that can read the file reads it. It records whether its own file had an export's layout.
- **Test:** `SecondDeliveryIT`, and `SourceSpecIT.asksWhetherAFileIsAnExportIfTheSourceHasThatLayoutAndAShift`.
- **Cost:** A source with an export's layout and a flag that moves rows needs `--spec` for each file, because a real export looks the same.
