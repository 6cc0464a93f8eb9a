# A version's subscription succeeded at a gap

- **Found by:** a tester, a model.
- **Symptom:** It ended without an error when an older stream stopped, although the newest stream starts later.
- **Cause:** The [earlier fix](bug-version-subscriber-moves-to-second-run.md) moved it to the older stream, whose end it took for the version's.
- **Fix:** A subscription that ends before the newest stream's first window fails with the gap.
- **Test:** `FlowVersionIT.subscriberFailsAtTheGapAfterAnOlderStream`.
- **Cost:** None.
