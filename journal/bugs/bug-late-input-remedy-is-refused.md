# The remedy for an input flow with a longer delay was refused as a look-ahead

- **Found by:** a tester, a model.
- **Symptom:** The error recommended `lag(...)`. The look-ahead check can refuse that, and its first remedy, `first_release`, gives the first error again.
- **Cause:** The message did not name the mark that works.
- **Fix:** It recommends `latest(...)` or `lag(restated(...), n)`.
- **Test:** `FlowInputIT.refusesReadsThatCannotWork`.
