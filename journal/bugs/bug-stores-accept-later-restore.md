# Stores accepted the coordinators of another restore of the same backup

- **Found by:** a tester, a model.
- **Symptom:** `cluster up` succeeded with the wrong directories.
- **Cause:** Only coordinators compared the restore id.
- **Fix:** Stores record and compare it too.
- **Test:** `GroupBindingTest.refusesAnotherRestoreOfTheSameBackup`. It fails without the comparison.
- **Cost:** None.
