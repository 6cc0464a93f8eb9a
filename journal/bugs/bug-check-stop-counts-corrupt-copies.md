# `check-stop` counted copies that were corrupt

- **Found by:** the operator tester, a model.
- **Symptom:** With both other copies corrupt since their last scrub, the store with the intact one was safe to stop, and reads then failed until it was back.
- **Cause:** Copies were confirmed by their index entries.
- **Fix:** As its last step, the check has other stores read one copy of each blob (`CopyVerifier`, which drains use too). That can outlast a request, so it runs in the background, and the command repeats its request. A corrupt copy that it finds is repaired as usual.
- **Test:** `NodeIdentityIT.storeIsSafeToStopOnlyOnceAnotherCopyIsIntact` and `CopySafetyTest.verificationIgnoresABlobThatOnlyThisStoreHasNotRetired`.
- **Cost:** Each successful check of a store reads as many bytes as that store holds.
