# `check-stop` counted a store whose disk had failed

- **Found by:** a tester, a model.
- **Symptom:** With one of three disks failing every operation, `check-stop` approved another store's stop, after which no write succeeded.
- **Cause:** A store confirmed its copies from the index in memory, and an idle store did not touch its disk.
- **Fix:** Each store [probes its disk](../failed-disks.md). While the probe fails, it confirms no copy, and the time counts in `disk_stall_millis`. From 10 s on, the status warns and the store's failure domain does not count.
- **Test:** `StoreNodeTest.confirmsNoCopyWhileItsDiskFails`.
- **Cost:** Each store syncs one byte every 2 s. The copies on a read-only disk no longer count, so they are replaced.
