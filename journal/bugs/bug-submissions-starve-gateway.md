# An excess of submissions starved a gateway's feeds and downloads

- **Found by:** a developer (a model), with `DeskOverloadBenchmark` on 4 cores.
- **Symptom:** At 38 submissions a second, a feed batch waited up to 32 s for its acknowledgement, a light user's run took 22 to 47 s at the median, and 1,264 runs failed in their clients with read timeouts.
- **Cause:** Each submission was planned at once on its request's thread. Once they arrived faster than the gateway's share of the cores could plan them, every other request competed with all of them.
- **Fix:** `PlanningQueue` bounds the compilations in progress, and orders the waiting ones by their users' recent submissions. With the same load no request failed, and the feed's slowest acknowledgement took 1.5 s. [Overload](../overload.md#a-bound-on-planning) has the trials.
- **Test:** `PlanningQueueTest` covers the queue. Only the benchmark shows the starvation.
- **Cost:** While all permits belong to compilations that wait for another node, further submissions wait up to 1.5 s. One that waits for 20 s gets status 429, which the clients repeat.
