# One user's paused subscribers blocked other users' downloads

- **Found by:** a tester, a model, by reading.
- **Symptom:** Beside 40 unread subscriptions on a gateway with 256 MB, another user's download of one key got `OVERLOADED`.
- **Cause:** Each subscriber held the blob that it was sending, and one user could fill the budget with those.
- **Fix:** One user's readers hold at most 60% of each budget, and a user's first download starts until 70% is used.
- **Test:** `GatewayHeapIT.manyStalledSubscribersBlockNoOtherUsersDownload`.
- **Cost:** A user's own downloads wait for memory earlier. Several users' paused readers together can still fill the budget, until their connections time out.
