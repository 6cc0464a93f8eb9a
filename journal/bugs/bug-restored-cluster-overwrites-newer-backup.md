# A cluster that was restored from an older backup overwrote a newer one

- **Found by:** a tester, a model.
- **Symptom:** The newer backup had the only copy of a seal and a run. Either 0.4.0 had taken both backups, or the older one's host had a fast clock.
- **Cause:** The check compared the backups' start times, and only for backups of 0.5.0. Otherwise it compared fence tokens, which most writes do not advance.
- **Fix:** Each token epoch records the logged time of the last entry before it, in `LogCutoffs`. A backup is kept if one of its checkpoints has a later entry. That also covers a forced recovery.
- **Test:** `DisasterRecoveryIT.replacesOlderBackupButNotNewerOneWhateverTheirStartTimes`.
- **Cost:** The first backup after a restore or forced recovery opens the checkpoints that it would replace.
