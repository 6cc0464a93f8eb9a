# One corrupt blob in a backup made its intact results unrestorable

- **Found by:** a tester, a model.
- **Symptom:** Every restore ended at a blob with a flipped bit, and no command copied the later pages and groups.
- **Cause:** `BackupRestorer` checked for missing blobs after each page. Two other kinds of damage had the same reach: a flipped bit in a pack's list hid the whole pack, and an unreadable sector ended the restore.
- **Fix:** The restore copies every intact blob, writes the others to `missing-blobs.txt`, and only then fails. It tries the entries of a damaged list, since each blob's hash is verified anyway. An unreadable sector reads as zeros.
- **Test:** `RestoredWorkIT.restoresEveryIntactBlobOfADamagedBackup`, with damage in a blob and in a list. The unreadable sector has no test.
- **Cost:** None measured. A flipped bit in a list's sizes still hides the later blobs of that pack.
