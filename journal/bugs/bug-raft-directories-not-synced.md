# Raft's directories were not synced in their parent

- **Found by:** the consensus tester, a model, by reading.
- **Symptom:** None was observed. A power loss soon after the first start could have dropped `raft/log` with its synced writes.
- **Cause:** RocksDB and SOFAJRaft create their directories after the last sync of `raft/`.
- **Fix:** `RaftHost` syncs `raft/` once its groups have started, before it answers any request.
- **Test:** `RaftRecoveryTest.syncsParentOfLogAndSnapshotDirectoriesAfterCreatingThem`, which records the syncs with the flight recorder.
- **Cost:** One more sync at each start.
