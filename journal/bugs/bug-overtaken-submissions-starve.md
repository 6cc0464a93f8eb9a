# Submissions of a busy name overtook each other until they failed

- **Found by:** a model, with `CommitRateBenchmark` on 4 overloaded cores.
- **Symptom:** 34 of 3,600 runs failed with `TIMEOUT`: "a later request has changed its target". There were 1.35 plannings for each started run. The code before the work on [round trips](../submission-path.md#round-trips) had 1.33, without a failure in two runs.
- **Cause:** A submission is overtaken if one of the same name that arrived 2 s later has been recorded. It was then refused after its planning and before its run started, so its repeat needed the same time, and could be refused again.
- **Fix:** A batch run now starts first, as a sweep's runs did, so that its repeat needs no planning. If the command for `@latest` is overtaken, the gateway checks what the repeat would: the request succeeds if its version exists and a later run is the latest. A stream is still refused before it starts.
- **Test:** `FlowVersionIT.overtakenSubmissionSucceedsIfALaterRunHasBecomeTheLatest`, and `AbandonedRequestIT.delayedSubmissionOfAnEarlierVersionDoesNotBecomeTheLatest`.
- **Cost:** More abandoned submissions start their runs, which the manual already allowed.
