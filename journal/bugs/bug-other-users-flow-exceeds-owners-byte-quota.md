# Another user's flow over evicted results stored them for ever on their owner's quota

- **Found by:** a tester, a model.
- **Symptom:** Three retained runs of Bob expired, and Carol ran a small flow over each. Bob then had 1,320,180 of 600,000 bytes, and his next run was refused.
- **Cause:** The windows were recomputed for the first run's owner without a check, and a reading flow pins them.
- **Fix:** The reader's user recomputes them and is charged, as for input windows that were never published. The pin passes [the admission](bug-alias-exceeds-stored-byte-quota.md) first. Checking only Bob's quota would still have let Carol fill it.
- **Test:** `ByteQuotaIT.chargesEvictedRowsToTheUserWhoseFlowKeepsThem`.
- **Cost:** Rows that a read has restored stay on their owner's quota, so a flow over them is refused while that owner is beyond it.
