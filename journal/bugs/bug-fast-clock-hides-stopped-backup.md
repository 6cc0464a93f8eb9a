# A fast clock on the backup host hid a dead continuous backup

- **Found by:** a tester (a model).
- **Symptom:** After the host's clock had once been an hour fast, a dead follower had `backup_age_seconds=0` and no warning.
- **Cause:** A backup's start time came from its host's clock, and each follower inherited the greatest earlier one.
- **Fix:** Each backup and round takes its start time from the catalog's leader. A follower neither inherits a time nor resumes a backup from the future.
- **Test:** `BackupReportingIT.deadFollowerAgesDespiteItsFastClockAndOtherBackups`.
- **Cost:** One more read of the catalog in each round. Not measured.
