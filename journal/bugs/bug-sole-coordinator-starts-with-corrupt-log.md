# A sole coordinator took a corrupt log for a torn write

- **Found by:** the consensus tester, a model.
- **Symptom:** After one flipped bit in the length of a record, the coordinator started without the later commits.
- **Cause:** RocksDB takes a length beyond the end of the file, or a zeroed header, for the end of the log. A sole voter whose `cluster.json` lists other coordinators, as after a forced recovery, even dropped everything after any damage.
- **Fix:** `WriteAheadLogs` refuses the log if a complete write is at or after the first invalid record. Each write is synced before the next, so a torn write has none. The file `sole_voter` extends the check to every sole voter.
- **Test:** `LogDatabaseTest` and `RaftDamageTest.soleSurvivorRefusesCorruptLogAndKeepsIt`.
- **Cost:** A sole voter reads its write-ahead log twice at each start.
