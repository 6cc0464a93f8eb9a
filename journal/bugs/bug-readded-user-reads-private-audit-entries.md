# A new user read the audit entries of a removed user with that name

- **Found by:** the operator tester, a model.
- **Symptom:** `audit` listed the predecessor's changes of a private dataset, and repeating its transfer printed its grants.
- **Cause:** Audit entries and the record of a dataset's previous owner hold only names.
- **Fix:** A user's own entries end at the last removal of the name. The answer to a transfer has grants only if its caller can still read the dataset.
- **Test:** `IndirectAccessIT.newUserReadsNeitherAuditEntriesNorGrantsOfARemovedOne`.
- **Cost:** For a user who is no admin, a page of the audit log with `before` also reads all newer entries.

In 0.5.0 the repeated transfer still succeeded, and printed the dataset's owner and privacy. Since 0.6.0, `user add` first deletes the records that name a previous owner, so the new user gets the refusal that any other user gets. Doing that at the addition also covers the users that an earlier release removed. The test is `IndirectAccessIT.newUserCannotRepeatTheTransferOfARemovedOne`.

The other records that hold a user's name were checked by reading. Runs, plug-ins, datasets and grants make `user add` refuse the name, a signed URL covers the token's hash, and a model's trees [follow their dataset](bug-transferred-model-stays-in-former-quota.md).
