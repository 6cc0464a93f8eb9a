# Another user's run of a later range made the download of an alias fail

- **Found by:** a developer, a model.
- **Symptom:** `results get` of the alias without `--to` was refused for the gap before that range.
- **Cause:** The [refusal of gaps](bug-version-download-hides-gap.md) covered all later publications of the flow. Omitting them had given [a stale answer](bug-default-download-omits-published-windows.md).
- **Fix:** A download has every published window in its range. A gap is refused only in the span of the explicit bounds and the owner's runs. Any other gap is named in the header `Fenceline-Note`, of which the CLI, Java and Python warn.
- **Test:** `AliasAndSealIT.defaultDownloadHasTheWindowsOfOtherRunsAndReportsTheirGaps`, which again has a copy of the flow under another name and a start inside the owner's range, and `test_download_warns_of_a_gap_before_a_readers_range`.
- **Cost:** A day that another account missed after the owner's last run gives a warning, and an error only with `--to`.
