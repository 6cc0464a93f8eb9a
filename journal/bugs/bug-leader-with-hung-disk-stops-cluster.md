# One coordinator's hung disk stopped every write of the cluster

- **Found by:** a tester (a model).
- **Symptom:** With its file system frozen, the catalog's leader committed about 4,096 entries through its followers. Every write then failed with `OVERLOADED`, and the status had no warning.
- **Cause:** Nothing measured the progress of the log's writes, and a leader's heartbeats need no disk.
- **Fix:** `DiskWatchdog` measures the stall, and a leader exits after 30 s if the others can take over. [Failed disks](../failed-disks.md#a-coordinators-stalled-disk) has the options.
- **Test:** `DiskWatchdogTest`.
- **Cost:** An idle coordinator syncs one byte every 2 s.
