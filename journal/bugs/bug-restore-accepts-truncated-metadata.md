# A truncated manifest restored an empty group

- **Found by:** the operator tester, a model.
- **Symptom:** A backup whose `MANIFEST` lacked 20 bytes was restored without an error, and without the runs of that shard.
- **Cause:** RocksDB ignores an incomplete last record, here the one that adds the table.
- **Fix:** A checkpoint holds only live tables, so `RocksDatabases.verifyManifest` requires the manifest to list each. Hashes in `backup.json` were the alternative, but would not protect the backups of earlier releases. A comparison with `blob_count` would refuse a backup that raced with a compaction.
- **Test:** `RocksKeyValueStoreTest.refusesCheckpointWhoseTruncatedManifestOmitsTable`.
- **Cost:** Each checkpoint is opened once more, read-only.
