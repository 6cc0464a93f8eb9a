# Wait reasons stopped the scheduler

- **Found by:** a model, in [trial 5](../thousand-nodes.md#trial-5) on 1,009 nodes. No release had it.
- **Symptom:** With up to 6,000 waiting runs of one user, no run finished for over 80 s, and some failed at their deadline. The 332 streams of two paused hosts were not moved. Thread dumps showed the scheduler's thread in `estimateStartSeconds` each time.
- **Cause:** The estimated start of a run visited all runs of its burst, and every poll of a waiting client asks for it. A longer queue made each answer slower and the requests more, and the thread answered all of them before it placed or revoked anything.
- **Fix:** A forecast sums a burst once. `AdvisoryRequests` also limits all such answers to an eighth of the thread, whatever they cost, and omits a reason that has waited for a second.
- **Rejected:** Dropping a request as soon as the budget is spent, because a single user would then lose the reason after one slow answer.
- **Test:** `AdvisoryRequestsTest` covers the limit, and `QueueForecastTest` the unchanged estimates. No test on one machine reproduces the collapse. The same load on the same machines then completed without a failure.
