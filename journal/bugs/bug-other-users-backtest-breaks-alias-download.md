# Another user's backtest made the download of an alias fail

- **Found by:** a tester of the gateway, a model.
- **Symptom:** After a reader had an earlier range of the flow computed, `results get` of the alias without `--from` was refused for the gap.
- **Cause:** The [refusal of gaps](bug-version-download-hides-gap.md) covered all publications of the flow.
- **Fix:** An omitted start crosses a gap only to reach the runs that the owner submitted under that name. Any later gap is [still refused](bug-default-download-omits-published-windows.md). [One rule for both ends](bug-other-users-later-run-breaks-alias-download.md) has since replaced this.
- **Test:** `AliasAndSealIT.defaultDownloadHasTheWindowsOfOtherRunsAndReportsTheirGaps`.
- **Cost:** While a version has a gap, such a download lists its owner's runs in one shard.
