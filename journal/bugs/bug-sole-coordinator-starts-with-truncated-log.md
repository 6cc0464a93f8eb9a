# A sole coordinator started without the end of its log

- **Found by:** a tester, a model.
- **Symptom:** After its write-ahead log was emptied or deleted, the coordinator started without two acknowledged datasets.
- **Cause:** Nothing outside that file told a truncation from a torn write.
- **Fix:** A sole voter writes the synced sequence number to `SyncedSequenceFile` before it acknowledges, and refuses a log that ends before it.
- **Test:** `LogDatabaseTest.refusesLogWithoutAcknowledgedWriteAtEachStart`. Its tests of torn writes now also restore that file, since a torn write never reaches it.
- **Cost:** One unsynced write of 8 bytes for each synced write of a sole voter. After a power loss the bound can be older.
