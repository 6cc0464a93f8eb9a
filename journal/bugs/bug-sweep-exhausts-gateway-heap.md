# A sweep exhausted a gateway's heap

- **Found by:** the access tester, a model.
- **Symptom:** 1,000 runs of a flow with 9,900 expressions filled 3 GB.
- **Cause:** The planner kept the plans of all combinations.
- **Fix:** It keeps at most 64 MiB of plans, and compiles the others again.
- **Test:** `SweepHeapIT.plansASweepOfLargeFlows`.
- **Cost:** A large sweep is compiled twice.
