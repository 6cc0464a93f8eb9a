# Two paused subscribers blocked all downloads of a gateway

- **Found by:** a tester, a model.
- **Symptom:** Beside two unread CSV subscriptions of 8,000 keys and 300 outputs, a download of one key got `OVERLOADED`.
- **Cause:** The [earlier fix](bug-wide-subscriptions-exhaust-gateway-heap.md) held the peak memory of a window's encoding during the write, in the budget that downloads share.
- **Fix:** Large windows have a budget of their own, and a write holds only the encoded bytes.
- **Test:** `GatewayHeapIT.stalledSubscriberOfWideWindowsBlocksNoDownload`.
- **Cost:** Many paused subscribers of large windows can still make others of that kind wait.
