# A subscriber of a version ended with a duplicate run

- **Found by:** the core tester, a model.
- **Symptom:** After a failover, a subscriber followed a second run, and ended with it while the first stream kept publishing.
- **Cause:** A subscription followed only the run that its version resolved to.
- **Fix:** When that run ends or starts too late, the subscription follows the version's running stream that has its next window.
- **Test:** `FlowVersionIT.subscriberOutlastsADuplicateOfItsStream`.
- **Cost:** None.
