# Stores recorded a wrong founding while they refused it

- **Found by:** a tester, a model.
- **Symptom:** After a first start with empty coordinators, the stores refused the right ones.
- **Cause:** A shard without blobs passed the check, and its id was written before the catalog's check ended the store.
- **Fix:** A store writes no id until every group has passed.
- **Test:** `DisasterRecoveryIT.storesRefuseCoordinatorsThatStartedWithoutTheirData` and `GroupBindingTest.writesNothingUntilEveryGroupIsVerified`.
- **Cost:** None.
