# The drift of a moved alias compared no window

- **Found by:** the clients tester, a model.
- **Symptom:** `results drift NAME@ALIAS` reported no change, in 0 of 0 windows.
- **Cause:** It read only the newest version's windows after the move.
- **Fix:** It reads all windows of that version, as the manual says.
- **Test:** `VersionResultsIT.driftOfAnAliasComparesAllWindowsOfItsNewestVersion`.
- **Cost:** None.
