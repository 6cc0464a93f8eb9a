# An idle gateway never sent a very wide window

- **Found by:** a tester, a model.
- **Symptom:** A sole JSON Lines subscription of 8,000 keys and 800 outputs always got `OVERLOADED`.
- **Cause:** A reservation beyond its budget waits until the budget is unused, but the subscription held the window's blob in the same budget.
- **Fix:** Large windows have [a budget of their own](bug-paused-subscribers-block-all-downloads.md).
- **Test:** `GatewayHeapIT.sendsAWindowThatExceedsTheMemoryBudgetToASoleSubscriber`.
- **Cost:** None.
