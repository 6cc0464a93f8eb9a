# A disk of another restore of the same backup rolled the cluster back

- **Found by:** a tester, a model.
- **Symptom:** Five acknowledged rows became the first restore's three.
- **Cause:** A restore's history id depends only on the backup, so that it can run on several hosts.
- **Fix:** The first token epoch after a restore records its wall time as the restore id. Coordinators ignore a peer with another one.
- **Test:** `DisasterRecoveryIT.ignoresDiskOfAnotherRestoreOfTheSameBackup`.
- **Cost:** None.
