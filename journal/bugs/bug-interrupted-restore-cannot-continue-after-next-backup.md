# An interrupted restore cannot continue after the next backup

Open. No fix was tried.

- **Found by:** a tester, a model.
- **Symptom:** A restore from a directory was killed, and the original repeated its backup. `cluster restore` and `cluster up` then each referred to the other.
- **Cause:** Only a file lock tells `BackupDirectory` of a reader, so the next backup deletes the checkpoints that the restore began with. A bucket has a marker for that.
- **Test:** `known-bugs/interrupted-restore-cannot-continue-after-next-backup`.
