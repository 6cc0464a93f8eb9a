# The fault campaign times out on 4 cores

Open.

**Found by:** [the fault campaign](../fault-campaign.md) of release 0.4.0.

**How it showed:** Runs and previews exceed the client's 4 minutes. Each trial ran once for 240 s, before and after [a fix of the scheduler](bug-lost-attempt-makes-short-run-long.md). Other work shared the 4 cores, at load averages of about 100 to 300 on 32 cores before the fix and 50 to 150 after it. The table therefore does not show how much the fix helped.

| seed | bucket | timeouts before | timeouts after |
|---|---|---|---|
| 9201 | no | 7 | 3 |
| 9202 | yes | 6 | 2 |
| 9203 | no | not run | 5 |
| 9204 | yes | 10 | 5 |

The later trials had no other violation. The earlier trial of 9201 also reported recoveries of 73 and 85 s, and its history was deleted unexamined. `Recovery` then missed a hedge's commit unless a later attempt began at that window. It now counts any window of the lost range that a status showed as missing after the loss. Its limits are unchanged.

**Cause:** The earlier trials were sampled for attempts, threads' CPU time and thread dumps.

- The workers' task threads got 45 of the cluster's 1,082 CPU seconds, and waited 1,198 s for a core. Coordinators, stores and gateways took 710. Most runs that timed out had lookbacks of at most 114 bars, so the warm-up is not the main cause.
- A third of the sampled retries waited for a long run's core permit. A lost attempt could make a short run long, which is fixed.
- A run of 200 windows, the size of the load's runs with a lookback of 40,000 bars, had 12 tasks in the 12 long slots while six other runs waited for a slot. Slots are taken back only for another user, and only at a commit, and retries go before new tasks.
- A run with that lookback timed out without any window in each of the five trials whose runs were listed. Its warm-up starts again after each fault.

**Why it is open:** The warm-up needs checkpoints of every operator's state. Giving the slots of retries to waiting runs would make those retries miss their deadline. Neither was attempted.

**In release 0.6.0** one of the four seeds still failed on shared cores: see [overload](../overload.md#the-campaign-with-scalar-kernels).

**In 0.7.0** two of the four seeds failed, each for the recomputation of that run, which costs seven times the run itself: see [overload](../overload.md#the-campaign-on-4-cores-of-its-own).

**Test:** `taskset -c 0-3 bin/benchmark FaultCampaign --clusters 1 --seconds 240 --seed 9204 --object-store`. It takes 8 minutes, and is not in CI.
