# A starting coordinator replays wide seals

Open.

- **Found by:** a tester, a model, whose script still fails after the fix of [the scan of all snapshots](bug-coordinator-start-reads-every-seal.md).
- **Symptom:** After 600 seals of 100 datasets with 1,000 columns each, two starts took 25 and 24 s instead of 6 s, on a busy machine.
- **Cause:** Thread dumps show `SnapshotTable.sealSnapshot` under `applyCommand`: the start replays the log. A seal is a small entry that decodes and encodes every schema. Raft snapshots follow a number of entries or 10 minutes, whatever the entries cost. So the delay grows with the recent seals, and no longer with the cluster's age.
- **Tried:** Nothing yet. Taking a Raft snapshot after a few seconds of applying entries should bound the replay for every kind of entry.
- **Test:** `known-bugs/coordinator-start-replays-wide-seals/repro.py`.
