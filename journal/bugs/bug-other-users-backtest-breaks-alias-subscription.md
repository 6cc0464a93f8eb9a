# Another user's backtest failed an alias's default subscription

- **Found by:** a tester of the fixes, a model.
- **Symptom:** After a reader had run over an earlier range, `--follow` gave only that range and failed at the gap.
- **Cause:** A subscription to a version without a stream began at the first window that anyone had published.
- **Fix:** It begins with the first published range that one of the owner's runs reaches.
- **Test:** `StreamHandoverIT.defaultStartIgnoresSeparateWindowsThatOnlyAReaderNeeded`.
- **Cost:** Such a subscription lists the owner's runs of the flow.
