# The executor `mixed` broke the clients of release 0.6.0

- **Found by:** a review of the unreleased changes, and independently a tester, a model. No release had it.
- **Symptom:** The Java client and the command line of 0.6.0 could not parse a run whose stages had fallen back to rows.
- **Cause:** A reply had a new enum constant, although clients are upgraded last.
- **Fix:** The constant and its logged flag are removed. The worker's log still reports the fallback.
- **Test:** `SharedColumnsIT` expects `staged` for such a run.
- **Cost:** `runs show` does not tell the fallback.
