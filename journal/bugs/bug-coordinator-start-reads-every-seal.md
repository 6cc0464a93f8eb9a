# A starting coordinator decoded every snapshot

- **Found by:** a tester, a model.
- **Symptom:** After 1,200 seals of 100 datasets with 1,000 columns each, `cluster up` took 47 to 50 s instead of 8 s.
- **Cause:** `NewestSeals` decoded every snapshot with all its schemas to find each dataset's newest, whenever a `CatalogMachine` was built.
- **Fix:** Table 120 stores each dataset's newest seal. The first entry of feature level 0.7 fills it from the heap, because a replica of 0.6.0 would not update it. Scanning from the newest snapshot until every dataset is found would need no table, but one dataset that was never sealed makes that a full scan.
- **Test:** `CatalogScalingTest.startReadsNoSnapshots` and `firstEntryOfTheNewLevelIndexesEarlierSeals`, which failed before. The tester's script still fails, because a start also [replays the recent seals](bug-coordinator-start-replays-wide-seals.md).
- **Cost:** Two new tables, and one more write for each dataset of a seal. Starts from a state that precedes the upgrade still scan.
