# A restored upstream run whose reader was lost never ended

- **Found by:** the operator tester, a model.
- **Symptom:** A chain was submitted during a backup. After the restore its middle run stayed running, and the repeated chain waited for it for good.
- **Cause:** The backup had the middle run but not its origin, whose lookup failed each supervision.
- **Fix:** A missing origin counts as ended, so the run is cancelled.
- **Test:** `FlowVersionIT.cancelsAnUpstreamRunWhoseOriginWasLost`.
- **Cost:** None.
