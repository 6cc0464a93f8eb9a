# A continuous backup that stopped before its first round never warned

- **Found by:** a tester (a model).
- **Symptom:** `cluster backup --follow` died after its full backup and before its first round. The status showed an age of 76 s, and no warning.
- **Cause:** Only a round recorded the backup as continuous.
- **Fix:** The full backup of a follower is recorded as continuous, and so is the backup that a follower resumes, before it copies anything.
- **Test:** `BackupReportingIT.deadFollowerAgesDespiteItsFastClockAndOtherBackups`.
- **Cost:** After a full backup of over a minute, the status warns until the first round.
