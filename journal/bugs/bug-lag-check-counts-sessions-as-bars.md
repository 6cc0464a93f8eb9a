# The look-ahead check counted sessions as bars

- **Found by:** a tester, a model.
- **Symptom:** `lag(weight, 1, scope = "time_of_day") * lag(ret, 1)` was accepted.
- **Cause:** An age was one number, whatever the scope.
- **Fix:** `BarAge` counts sessions and bars apart. A lag precedes a value if it does for any length of the sessions, so no calendar decides a refusal.
- **Test:** `RestatedLagsTest`.
- **Cost:** None.
