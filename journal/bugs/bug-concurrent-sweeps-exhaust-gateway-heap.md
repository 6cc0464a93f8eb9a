# Simultaneous sweeps exhausted a gateway's heap

- **Found by:** a tester, a model.
- **Symptom:** 100 analysts each submitted a sweep of 200 runs with 60 features. None was answered, and the gateway exited with `OutOfMemoryError`.
- **Cause:** Each sweep kept up to 64 MiB of plans and 64 MiB of definitions without a reservation, and all were planned at once. The [bound on planning](bug-submissions-starve-gateway.md) did not help, because it covers only a sweep's first compilation: with it, the gateway exited after 137 s.
- **Fix:** After its first compilation, a sweep reserves its plans and definitions in `SweepMemory`, until it is answered. Sweeps have a budget of their own, so that they take nothing from downloads and feeds. The repeat of a sweep whose runs have all started reserves nothing.
- **Test:** `GatewayHeapIT.survivesConcurrentSweeps`. The tester's script now gets 7 acceptances and 93 refusals on 4 busy cores.
- **Cost:** A sweep that does not fit within 10 s gets status 429, which the clients repeat. The default heap holds at least three of the largest at once. The estimate comes from the first run's plan.
