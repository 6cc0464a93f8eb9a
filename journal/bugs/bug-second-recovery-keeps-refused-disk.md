# A second forced recovery kept a disk from before the first

- **Found by:** a tester, a model, by reading.
- **Symptom:** A member returned on a disk from before a forced recovery, and was refused. The plan of the next `cluster recover` listed it as kept.
- **Cause:** Every reachable member counted as a survivor, and survivors are added without the check for lost entries.
- **Fix:** `QuorumRecovery` drops a member whose log precedes a recovery of the newest log.
- **Test:** `DisasterRecoveryIT.secondRecoveryDropsDiskFromBeforeTheFirst`.
