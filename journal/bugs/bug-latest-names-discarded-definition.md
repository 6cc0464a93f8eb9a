# `@latest` named a definition that its owner had undone

- **Found by:** a model that worked as a researcher.
- **Symptom:** After the definitions A, B and A again, `@latest` named B, and a reader published the wrong sign.
- **Cause:** `@latest` was the highest version, and a definition keeps its first number. Nothing recorded a submission of an existing version.
- **Fix:** Each explicit submission writes `SubmissionHistory` under its request's fence. A repeat writes it only if neither its run nor a later one is recorded.
- **Rejected:** Writing only when `@latest` changes. An abandoned submission of B could then follow a later one of A, which would have left no stamp in the fence. Ordering by submit times alone would depend on the clocks of two shards.
- **Test:** `FlowVersionIT.latestNamesTheVersionThatWasSubmittedLast`, `onlyAnExplicitSubmissionMovesLatest` and `AbandonedRequestIT.delayedSubmissionOfAnEarlierVersionDoesNotBecomeTheLatest`.
- **Cost:** One catalog write for each request, which overlaps the run. The first design also compared and set the entry, and [halved the commit rate](../thousand-nodes.md#the-commit-rate-has-regressed).
