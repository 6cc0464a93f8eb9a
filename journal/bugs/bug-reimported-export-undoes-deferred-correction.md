# Importing a dataset's own export stores its deferred rows again, and undoes a later correction

- **Found by:** a tester, a model.
- **Severity:** wrong answer. The superseded value becomes the current one, with exit code 0. It needs a stream over an imported dataset, and an export that is imported into the same dataset.
- **Promise:** I9 ("A row equal to an earlier one is skipped and counted, also behind the frontier") and I21. CHANGELOG: "An import is refused if one of its rows would hide a newer version". import.md suggests correcting exported rows.
- **Trigger:** a stream reads an imported dataset. A delivery with 999 is deferred to its import time S. The dataset is exported. A correction to 101, whose file's known time is before S, is imported. The unchanged export is imported.
- **Got:** the versions 100, 999, 101, 999. **Expected,** as without the stream: 100, 999, 101. Without the correction, each deferred row is still stored twice.
- **Cause:** the export has a deferred row's stored known time S, but the import compares it only with the known time of that row's file. So the row is not equal, and counts as newer than the correction.
- **0.4.0:** passes the script, so this is a regression.
- **In the other order** (seen once), with the export imported before the correction, the correction is refused with `INVALID_INPUT` as older than the duplicate.
- **Fix:** `DeferredVersions` gives a row that has a version's stored time that version's source time, before any comparison. Matching on either time was the first plan, but an edited export would still have counted as the newest version.
- **Wrong guess:** that one version for each stored and source time is enough. `--missing-columns keep` stores several, and the random test found that at its first seed. Each row now prefers an equal version that no other row has taken.
- **Second find:** Another tester, a model, rewrote the export with microseconds, as Polars and DuckDB do, and the correction was undone again. A row with a whole micro- or millisecond now matches an equal version whose stored time rounds to it. Whole seconds do not match, because a source can really return to a value within the second of its import. `RepeatRulesTest.skipsTheExportOfDeferredRowsWithRoundedTimes` covers it.
- **Test:** `RepeatRulesTest.skipsTheExportOfADeferredRowThatWasCorrectedSince` and the two after it. `ImportOrderTest` imports the export after every step, and passed 3,000 seeds once.
- **Cost:** An edited export of a superseded version is stored, but no view has it.
