# An old renewal of a producer undid a revert

- **Found by:** the core tester, a model.
- **Symptom:** When a paused gateway continued, a reverted dataset became live again, and refused its deliveries.
- **Cause:** A renewal has no fence, and made its dataset live as a first `open` does.
- **Fix:** The catalog refuses a renewal unless the dataset is still live for good.
- **Test:** `RequestFenceTest.refusesAProducersRenewalAfterARevert`.
- **Cost:** A producer that is open during such a revert must be opened again.
