# Two followers cancelled each other's downloads after an outage

- **Found by:** a tester (a model).
- **Symptom:** With slow downloads, neither had completed a round 100 s after the cluster had returned.
- **Cause:** Each export of a group deleted the previous one, also while another backup was reading it.
- **Fix:** An export deletes only the checkpoints that nobody has read for 2 minutes.
- **Test:** `IncrementalBackupIT.exportStaysReadableBesideAnotherBackups`.
- **Cost:** A coordinator keeps one checkpoint of hard links for each concurrent backup.
