# Upgraded stores without local blobs accepted empty coordinators

- **Found by:** a tester, a model.
- **Symptom:** They then refused the right ones.
- **Cause:** They had neither a history file nor a token to compare.
- **Fix:** A known namespace shows that the group has issued a token, which an empty group has not.
- **Test:** `ObjectStoreIT.storeWithoutBlobsRefusesOldOrEmptyCoordinators`. Without the fix, the empty coordinators start and the test fails.
- **Cost:** None.
