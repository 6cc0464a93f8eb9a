# A revert kept ids that a compaction of 0.4.0 rounded, and left the dataset unreadable

- **Found by:** a tester, a model.
- **Severity:** broken promise, medium to low.
- **Promise:** A12 (a revert has the snapshot's rows and columns), I20, I21.
- **Trigger:** Under 0.4.0, a large wrong file widens an `int64` id column, and the automatic compaction rewrites the earlier small segments as float64. After the upgrade, the revert to the good snapshot succeeds. In the *current* generation, `export`, `history` and a correction of an old row then fail with `SCHEMA_MISMATCH`, also after later imports and seals. The message's remedy, a snapshot from after the widening, has the wrong file.
- **Cause:** 0.4.0 compacted with the dataset's newest schema. `Reverter.narrowColumn` refuses such a revert ("Revert to empty, and import again"), but only runs for segments that it trims. One that lies wholly within the snapshot is shared unchecked.
- **0.4.0:** it does the rounding, and the fix of `old-snapshot-export-fails-after-widening` covers only new compactions. The control, on 0.5.0 alone, passes.
- **Fix:** If a column was widened after the target, the revert checks the shared segments as it checks the trimmed ones, and is refused if an integer may be rounded. Those digits are lost, so no revert can restore them. In a dataset that 0.5.0 has reverted already, the error now names the remedy, which is a revert to empty.
- **Test:** `FeedIT.refusesARevertToIntegersThatAnEarlierReleaseRounded`.
- **Cost:** A revert past a widening reads the target's segments. Their statistics do not record the types, and a later compaction can have rewritten a rounded one.
