# A new user read the audit entries of a removed user with that name

- **Found by:** the operator tester, a model.
- **Symptom:** `audit` listed the predecessor's changes of a private dataset, and repeating its transfer printed its grants.
- **Cause:** Audit entries and the record of a dataset's previous owner hold only names.
- **Fix:** A user's own entries end at the last removal of the name. The answer to a transfer has grants only if its caller can still read the dataset.
- **Test:** `IndirectAccessIT.newUserReadsNeitherAuditEntriesNorGrantsOfARemovedOne`.
- **Cost:** For a user who is no admin, a page of the audit log with `before` also reads all newer entries.

The tester's script still fails as written, because the repeated transfer succeeds and prints the dataset's name, owner and privacy. It changes nothing, and any user's refused read names the owner too.
