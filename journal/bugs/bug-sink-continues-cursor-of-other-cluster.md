# A sink continued another cluster's cursor

- **Found by:** a tester (a model), in a code review.
- **Symptom:** A rebuilt cluster's sink skipped 3 of its 5 windows, and reported `ended`.
- **Cause:** The cursor named its source only by text, which two clusters can share.
- **Fix:** The cursor has a random id of the catalog, which a restore keeps. Another cluster needs an explicit `--after`. A flow id would not do, because an alias changes flows. A cursor of 0.6.0 counts as this cluster's if the catalog has the sink's progress.
- **Test:** `KafkaSinkIT.refusesTheCursorOfAnotherCluster`.
- **Cost:** A cluster restored from a backup that precedes its first sink needs `--after` too.
