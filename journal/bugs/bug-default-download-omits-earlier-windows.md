# A default download omitted other users' earlier windows

- **Found by:** a developer, a model.
- **Symptom:** Windows that a gap separated from the owner's runs were missing, without an error or a note.
- **Cause:** [An earlier fix](bug-other-users-backtest-breaks-alias-download.md) dropped them to avoid the gap.
- **Fix:** [No published window is omitted](bug-other-users-later-run-breaks-alias-download.md).
- **Test:** `AliasAndSealIT.defaultDownloadHasTheWindowsOfOtherRunsAndReportsTheirGaps`.
- **Cost:** None.
