# Several users' paused subscribers together blocked other users' downloads

- **Found by:** the developer of [the limit for one user](bug-many-paused-subscribers-block-other-users.md), a model. Reproduced.
- **Symptom:** Four users had 10 unread subscriptions each on a gateway with 256 MB. A fifth user's download of one key got `OVERLOADED`. The result had 31 windows of 400 keys and 100 outputs; a single window of 8,000 keys did not show it.
- **Cause:** One user's readers held at most 60% of the memory budget, but several users' shares together filled it.
- **Fix:** All subscriptions together hold at most 60%. A sixth of that is kept for users whose subscriptions hold little.
- **Test:** `GatewayHeapIT.severalUsersStalledSubscribersBlockNoDownloadOrSmallSubscription`.
- **Cost:** Subscribers of large blobs wait for each other at 50% of the budget.
