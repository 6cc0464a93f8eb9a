# A sweep of readers used up its owner's run quota

- **Found by:** a tester of the fixes, a model.
- **Symptom:** After a sweep of 500 readers with decreasing lookbacks, the owner's next run got `QUOTA_EXCEEDED`.
- **Cause:** A regression of [the fix for queued runs](bug-queued-sweep-run-blocks-chain-reader.md): a reader did not share an upstream run with a longer range.
- **Fix:** It shares any run that the cluster started for its owner and that contains the missing windows.
- **Test:** `LivePipelineIT.readersShareTheirOwnUpstreamRunInsteadOfAQueuedOne`.
- **Cost:** None.
