# A restore beside a host with old data timed out without naming the cause

- **Found by:** a tester, a model, as a lead.
- **Symptom:** The error said that the quorum was waiting for a coordinator that was running.
- **Cause:** Only the coordinators' logs said that they [ignore each other](bug-second-restore-adopts-first-restores-state.md).
- **Fix:** A coordinator reports the peers that it ignores, and each error for a missing quorum names them and the remedy. `cluster restore` and `cluster up` print it at their timeout of 5 minutes.
- **Test:** `DisasterRecoveryIT.outageNamesCoordinatorOfAnotherFounding`.
