# One user's paused subscribers blocked other users' subscriptions

- **Found by:** a tester, a model.
- **Symptom:** Beside 16 unread subscriptions, another user's only one got `OVERLOADED`.
- **Cause:** A regression: one user could fill [the share of all subscriptions](bug-several-users-paused-subscribers-block-downloads.md).
- **Fix:** One user has half of that share.
- **Test:** `MemoryBudgetTest.leavesMemoryToOtherUsersLargeSubscriptions`.
- **Cost:** A user's own subscriptions wait at 30% of the budget.
