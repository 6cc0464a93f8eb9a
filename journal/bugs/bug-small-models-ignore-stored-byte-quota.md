# Small models ignored the quota

- **Found by:** the access tester, a model.
- **Symptom:** A user stored 7.8 MB under a quota of 100 kB.
- **Cause:** Only attachments were checked.
- **Fix:** A model's text is checked too.
- **Test:** `IndirectAccessIT.smallModelCountsTowardTheQuota`.
- **Cost:** None.
