# When a host's active workers die, nearly all spares get their work at once

Open. No fix has been tried.

- **Found by:** a tester, a model.
- **Symptom:** A host with 4 busy cores had 24 workers, and its two active ones were killed. Then 20 workers had attempts at once, all compiled the same code, and recovery took 47 s, against 6 s with 4 workers. In one trial that also restarted workers, three runs failed with `TASK_DEADLINE_EXCEEDED`. The cluster recovers by itself.
- **Cause:** This is inferred from the code. `HostSlots.assignHostSlots` keeps the two replacements dormant until they confirm. Meanwhile the active tiers are empty, so `SlowStart.listUsableTiers` and `selectTiers` return all tiers, and the waiting tasks go to every spare that is not dormant. Nothing takes them back.
- **Test:** `known-bugs/spares-all-start-at-failover`. It is a race: beside another cluster's load 3 of 3 trials stalled, and on idle cores the script often passes. A scheduler test that delays the confirmations should show it every time.
