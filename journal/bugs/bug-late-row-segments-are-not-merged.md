# Late-row segments were never merged

- **Found by:** the journal; [Late rows in compacted segments](../late-rows.md) has the measurements.
- **Symptom:** Each compaction of a feed left a small segment that spanned hours, so a reader of an old bar scanned thousands. It cost time and changed no result.
- **Cause:** Compaction chose only contiguous ranges of the append order. An earlier entry assumed that anything else needs a new manifest format. It does not: the commit compares only totals and bounds, and replay and export already hold overlapping segments.
- **Fix:** The catalog marks segments of late rows, and `LateRowPolicy` merges 64 of them into buckets of event time. Two other paths left late rows inside large segments: a compaction whose punctual rows alone were below the final size did not split, and a small run could be stranded before a final one. Both are closed.
- **Test:** `LateRowMergeIT`, `PartitionPlannerTest` and `CompactionPolicyTest`.
- **Cost:** Late rows are written once more. The segments that 0.5.0 wrote have no mark, and stay as they are.
