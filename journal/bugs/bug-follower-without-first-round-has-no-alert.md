# A continuous backup that stops before its first round never warns

Open. No fix was tried.

- **Found by:** a tester, a model.
- **Symptom:** `cluster backup --follow` died after its full backup and before its first round. The status showed an age of 76 s, and no warning. By hand, a follower also neither continued nor exited after `cluster renew-identity`.
- **Cause:** `BackupWriter.writeBackup` records its state as not continuous also under `--follow`, and `BackupLag` warns only of a continuous one.
- **Test:** `known-bugs/follower-without-first-round-has-no-alert`.
