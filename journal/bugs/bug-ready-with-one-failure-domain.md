# A gateway was ready while every write was refused

- **Found by:** the operator tester, a model.
- **Symptom:** Two stores of one failure domain gave no warning.
- **Cause:** `StatusCollector` counted stores.
- **Fix:** It shares `NodeStatus.countFailureDomains` with the drain and `check-stop`.
- **Test:** `NodeIdentityIT.storesOfOneFailureDomainAreTooFew`.
- **Cost:** None.
