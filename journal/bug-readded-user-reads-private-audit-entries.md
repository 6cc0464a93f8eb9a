# A new user read the audit entries of a removed user with that name

- **Found by:** the operator tester, a model.
- **Symptom:** `audit` listed the predecessor's changes of a private dataset, and repeating its transfer printed its grants.
- **Cause:** Audit entries and the record of a dataset's previous owner hold only names.
- **Fix:** A user's own entries end at the last removal of the name. The answer to a transfer has grants only if its caller can still read the dataset.
- **Test:** `IndirectAccessIT.newUserReadsNeitherAuditEntriesNorGrantsOfARemovedOne`.
- **Cost:** For a user who is no admin, a page of the audit log with `before` also reads all newer entries.
