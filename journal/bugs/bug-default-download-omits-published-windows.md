# A default download omitted the newest windows

- **Found by:** a tester, a model.
- **Symptom:** Another account published the owner's flow and missed a day. The download ended there, with 9 of 28 windows and no error.
- **Cause:** A regression: [the fix for backtests](bug-other-users-backtest-breaks-alias-download.md) also dropped ranges after the owner's runs, and all ranges if those had published nothing.
- **Fix:** Only ranges before the owner's first published one are omitted. [One rule for both ends](bug-other-users-later-run-breaks-alias-download.md) has since replaced this.
- **Test:** `AliasAndSealIT.defaultDownloadHasTheWindowsOfOtherRunsAndReportsTheirGaps`.
- **Cost:** Another user's run of a later range makes a download without `--to` fail at the gap. The alternatives are a stale last row or a hidden gap.
