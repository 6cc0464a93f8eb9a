# After Ctrl-C at a full queue, `run_flow` keeps waiting and then submits the run

- **Found by:** a tester, a model.
- **Symptom:** The call waited until the queue had room, and then submitted and cancelled the run. Its definition became `signal@latest`, without rows.
- **Cause:** After an interrupt, the client repeats the submission to learn the run ids, and the repeat waited for `Retry-After` like any request.
- **Fix:** An interrupt during the wait repeats nothing, since the cluster has refused the submission. One during a request repeats it without waiting for the queue.
- **Test:** `test_interrupted_submission_does_not_wait_for_a_full_queue`.
