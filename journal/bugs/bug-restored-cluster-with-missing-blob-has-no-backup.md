# A cluster that was restored without a corrupt blob cannot be backed up

Open. No fix was tried.

- **Found by:** a tester, a model.
- **Symptom:** After a restore that lacked one blob, every `cluster backup` failed with `BLOB_NOT_FOUND`, also after a revert of its dataset.
- **Cause:** A backup needs every referenced blob, and nothing records that the operator has accepted the loss of some. This is inferred.
- **Test:** `known-bugs/restored-cluster-with-missing-blob-has-no-backup`.
