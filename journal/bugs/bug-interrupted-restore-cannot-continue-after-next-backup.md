# An interrupted restore could not continue after the next backup

- **Found by:** a tester (a model).
- **Symptom:** A restore from a directory was killed, and the original repeated its backup. `cluster restore` and `cluster up` then each referred to the other.
- **Cause:** Only a file lock told `BackupDirectory` of a reader, so the next backup deleted the checkpoints and packs that the restore began with.
- **Fix:** A restore leaves a marker, as in a bucket, and the next writer retains that backup as hard links for a day. Keeping the retired packs in place was rejected, because a later backup could then choose a damaged copy that `--verify` had replaced. Without a marker, as from a read-only directory, the error names the remedies that work.
- **Test:** `BackupDirectoryTest`.
- **Cost:** The replaced files stay until the first backup after the restore has ended, or a day after its interruption.
