# A cached plan kept a closure that a forced recovery had lost

- **Found by:** a tester, a model.
- **Symptom:** After the catalog lost a closure and took another, an alias's move still skipped the first closure's day. A node also relied on a fixed time that the catalog had lost.
- **Cause:** Gateways and workers compared a plan's calendar with the catalog's by the number of its changes, and cached a fixed time for ever.
- **Fix:** They compare the changes themselves. A cached fixed time counts only for the 3 s that a forced recovery waits before it acts.
- **Test:** `FlowVersionIT.gatewayForgetsAClosureThatTheCatalogLostAndReplaced` and `clientFixesACalendarAgainAfterTheCatalogLostItsFixedTime`.
- **Cost:** A node that runs batch tasks on a calendar reads its entry every 3 s.
