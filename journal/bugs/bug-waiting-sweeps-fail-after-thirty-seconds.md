# Sweeps that wait for planning memory fail after 30 s

Open. No fix has been tried, for lack of time.

- **Found by:** a tester, a model.
- **Symptom:** 50 analysts each called `run_sweep` with 200 members at once, on 4 busy cores. In two runs, 27 and 29 calls raised `OVERLOADED`. With 32 analysts, all succeeded. No value is wrong.
- **Cause:** From the code, `SweepMemory`'s refusal states no retry delay, so the client gives up after its 30 s for outages.
- **Fix:** None yet. The refusal should state a retry delay, as that of a full queue does.
- **Test:** [The script](../../known-bugs/waiting-sweeps-fail-after-thirty-seconds/repro.py).
- **Cost:** None yet.
