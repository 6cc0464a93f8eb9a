# A running continuous backup hid a dead one

- **Found by:** a tester (a model).
- **Symptom:** With followers to two destinations, one could be dead for any time without a warning. A scheduled backup to any destination ended the warning too.
- **Cause:** All backups overwrote one registry entry, which named no destination.
- **Fix:** Each follower's destination has its own entry and warning, and the status has the greatest age. A destination is named by its URL, or its host and path. An id inside the backup was rejected, because a copy that seeds a second site would share it. A destination whose host is gone needs a way to end its warning, which is `cluster backup NAME --forget`.
- **Test:** `BackupReportingIT.deadFollowerAgesDespiteItsFastClockAndOtherBackups`, and `BackupLagTest`.
- **Cost:** One more command and two more reads of the catalog in each round. Not measured.
