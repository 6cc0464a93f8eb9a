# Deleting a pack emptied its hard links

- **Found by:** the operator tester, a model, by reading.
- **Symptom:** A hard link to a deleted pack, as `cp -al` makes, lost its content.
- **Cause:** `PackDeleter` frees a pack in pieces by truncating it.
- **Fix:** It truncates only a pack that has no other link.
- **Test:** `PackDeleterTest`.
- **Cost:** None.
