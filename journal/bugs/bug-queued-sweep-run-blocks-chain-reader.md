# A reader or on-seal run waited for another user's sweep

- **Found by:** a tester of chains, a model.
- **Symptom:** A reader of 144 windows took 56 s, where a plain run of them took 0.9 s.
- **Cause:** `UpstreamRuns` waited for any run whose range contained the missing windows, so the scheduler saw no demand from the reader's owner.
- **Fix:** It waits only for a run that it started for the same owner. Otherwise it starts one, and the gate [shares the windows](bug-queued-sweep-run-blocks-equal-run.md).
- **Test:** `LivePipelineIT.readersShareTheirOwnUpstreamRunInsteadOfAQueuedOne`.
- **Cost:** Each owner has its own upstream run. A reader can still wait for a longer upstream run of its owner's other readers.
