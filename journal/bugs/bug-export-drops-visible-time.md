# An export's late rows were visible early in another dataset

- **Found by:** a tester, a model.
- **Symptom:** A copy saw rows from their known times, before they had arrived.
- **Cause:** The import left out `visible_time`, with only a note.
- **Fix:** A new row whose visible time is after its known time is refused, until `--known-time` names one of the two. Skipped rows and corrections of a stored version need no flag.
- **Test:** `ExportedTimesTest`.
- **Cost:** Such copies need the flag. The column is parsed.
