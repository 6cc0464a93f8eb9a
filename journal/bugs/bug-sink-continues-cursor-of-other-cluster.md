# A sink continued another cluster's cursor

- **Found by:** a tester (a model), in a code review.
- **Symptom:** A rebuilt cluster's sink skipped 3 of its 5 windows, and reported `ended`.
- **Cause:** The cursor named its source only by text, which two clusters can share.
- **Fix:** The cursor has the random id of the session that wrote it, which that session first stores in the catalog. An unknown id needs an explicit `--after`, except at the resume of a restored or copied cluster. A flow id would not do, because an alias changes flows, and a first fix with an id of the catalog missed [copies](bug-copied-cluster-writes-into-original-topic.md). A cursor of 0.6.0 counts as this cluster's if the catalog has the sink's progress.
- **Test:** `KafkaSinkIT.refusesTheCursorOfAnotherCluster`.
- **Cost:** One catalog write for each session. A sink whose last session a forced recovery has lost needs `sink resume --after`.
