# Planning thousands of nested masks took minutes

**Found by:** the access tester, a model.

**How it showed:** The submission of a batch run with 3,000 nested `if(c, x, null)` had no answer in 60 s. On a busy host the planner alone took 1 s for 400 masks and 13 s for 1,200. It runs in the gateway's request and on workers, and never on a coordinator.

**Cause:** `Masks.findCuts` rebuilt the whole plan once for each nested mask.

**Fix:** It first counts the nodes that it would rebuild, and makes no cut above 524,288. No cut changes a result.

**Test:** `MasksTest`.

**Cost:** A flow with about 80 or more masks inside one another evaluates all keys.
