# Subscribers of wide windows exhausted a gateway's heap

- **Found by:** the access tester, a model.
- **Symptom:** 60 subscribers of 8,000 keys and 300 outputs ended the gateway.
- **Cause:** The decoded window and two copies of its event were outside the memory budget.
- **Fix:** A window is reserved while it is sent, and its event is streamed.
- **Test:** `GatewayHeapIT.survivesStalledSubscribersOfWideWindows`.
- **Cost:** Subscribers of wide windows can wait for memory, or get `OVERLOADED`.
